# Full disks stayed full if the table had a roll-up

- **Found by** a model, testing 0.5.0.
- **How it showed.** A backfill left under 256 MiB free. A shorter retention then deleted nothing, and writes never resumed.
- **Cause.** Records wait until their windows are saved, and the saver's writes waited for disk space like any others.
- **Fix.** Saved windows are taken until the log itself is full, at 128 MiB. Feeds stop well before that. A disk that something else has filled further still needs room by hand.
- **Cost.** Roll-ups can use 128 MiB that were spare.
- **Test.** Rollups.WindowsAreSavedAndRecordsExpireWhileDisksAreTooFullForWrites.
