# Five large views stopped every new one

- **Found by** a model tester of access and bad input.
- **How it showed.** A new count gave no final and could not be read.
- **Cause.** All of a table's pane sets are logged as one note of at most 64 MiB.
- **Fix.** The note keeps to 32 MiB of sets. The largest are left out, and their views read the records. The first try relied on the limits of
  [access-10](access-10-reader-fills-catalog.md) for definitions. But a set can have a key twice, and nine views within those limits stopped a tenth in the
  same way.
- **Cost.** A view whose set is left out is slower.
- **Test.** `test_large_views_do_not_stop_a_new_one` and `Containment.LargePaneSetsLeaveRoomInTheLayoutForSmallOnes`, written with the fix. The failure was seen
  on real processes.
