# Full disks stayed full if the table had a roll-up

- **Found by** a model, testing 0.5.0.
- **How it showed.** A backfill left under 256 MiB free. A shorter retention then deleted nothing, and writes never resumed.
- **Cause.** Records wait until their windows are saved, and the saver's writes waited for disk space like any others.
- **Fix.** Saved windows are taken into the log's reserve, half of which is [allocated beforehand](../allocated-reserve.md). Feeds stop well before that. 0.5.1 took them only down to 128 MiB free, so a disk that something else had filled needed room by hand.
- **Test.** `Rollups.WindowsAreSavedAndRecordsExpireWhileDisksAreTooFullForWrites`, `Rollups.RecordsExpireWhileAnotherProgramHasFilledTheDisks` and `limits/test_really_full_disks.py`.
