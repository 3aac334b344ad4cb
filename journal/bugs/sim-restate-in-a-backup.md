# The simulation faulted a restored table that finished a `CALL restate`

- **Found by** the simulation.
- **How it showed.** A row was set aside as late while `CALL restate` and a backup both ran. It stayed aside in the original, and was a record of the restored table.
- **Cause.** The check was wrong. A partition logs a running call, and its next leader begins that again, in a restored table too. A row that races the call may be saved or not, but the check held the copy to what the original had done.
- **Fix.** The copy may have such a row, if it was sent before both the call and the backup ended, and those two overlapped. Dropping the call in a restore would have left half of its records moved.
- **Test.** It is a change of the check alone.
