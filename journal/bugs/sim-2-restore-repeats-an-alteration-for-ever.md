# A restore repeated an alteration for ever

- **Found by** the simulation, at seed 3277: "waited in vain for the restore".
- **How it showed.** A node lost power while a restore gave a table with `allowed_lateness = 0` its options back. The restore never ended.
- **Cause.** The answer was lost, so the restore made the change again. The fence of a repeated alteration waits for a restatement, which a table under restore refuses. That came back as "the change is made, and takes full effect once they are back", so the restore repeated it again.
- **Fix.** The fence asks for no restatement while the table is being restored. Nobody can read it then, and the fence of the change that opens it does wait for one.
- **Cost.** None.
- **Test.** `RestoreLimitsTest.AnAlterationMayBeRepeatedOnATableThatAllowsNoLateness`.
