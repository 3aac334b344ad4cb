# A restore failed in a healthy cluster whose tables have branches

- **Found by** the simulation, in 2 of 2,000 seeds, once small tables could have branches.
- **How it showed.** "Too few nodes are up to tell whether the stated progress is in the future."
- **Cause.** A restore states its table's progress just after creating it. The likely reason that the clock did not know the time yet is that most nodes report to it through their branch's head, which passes that on only with its next request.
- **Fix.** The restore tries again for 10 s. Any other client still gets `57P03` in that second.
- **Test.** Only the simulation.
