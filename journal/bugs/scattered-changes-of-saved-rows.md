# Scattered changes made a read of a view of rows take minutes

- **Found by** timing views of rows on a month of sparse records, before their release.
- **How it showed.** After 6,000 late records and an erasure, counting 26,000 rows of a view with a retention took 125 s. The answer was right.
- **Cause.** The reader patched each outdated window by itself, and then read the saved windows up to the next. With windows of one second, that is several round trips for each late record.
- **Fix.** Such short windows are computed from their records. The reader goes on across the gaps for as long as that takes little longer, so a busy table is not scanned between distant changes. The same read takes 0.1 s.
  `test_scattered_changes_of_kept_rows_are_read_together` counts 14 recomputations, against 254.
- **Cost.** The saver still takes such windows one at a time, while reads are right without it.
