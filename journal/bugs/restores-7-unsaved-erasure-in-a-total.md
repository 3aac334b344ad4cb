# A backup just after an erasure restored a total with the erased share

- **Found by** a model, testing the fixes.
- **How it showed.** A total that retention had cut into was 49, and 55 after a restore.
- **Cause.** The restore kept it, since no change of records was unsaved. An erasure of expired rows is no such change.
- **Fix.** If the table has any erasure, totals that still have some records are computed again. They lack every erased share anyway, unless 0.5.0 made them.
- **Cost.** A few windows for each roll-up. A backup from before `--finalize` is taken as it is.
- **Test.** test_a_restore_takes_the_share_from_a_total_that_has_lost_only_some_records.
