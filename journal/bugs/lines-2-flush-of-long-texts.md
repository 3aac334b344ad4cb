# A load of long texts took a small node past its memory

- **Found by** a model tester of the loads
- **How it showed.** With one partition and a few texts of 200 KB, nodes reached 147 to 151 MiB of 128. 0.3.0 does the same.
- **Cause.** A flush copies its rows, and one step of it was bounded in rows only. So were the chunks of rows in memory: the unpacked tail of a slice could hold all of
  its long texts, and was copied whole whenever it grew, and twice after a flush.
- **Fix.** A tail is packed once it has 2 MiB of strings, and a step of a flush takes chunks up to a sixteenth of `--memory`, between 4 and 64 MiB. Taking the least row count
  of all slices would have cut the others into thousands of components. A row count from each slice's mean still left 134 MiB where every text was long, which led to the tail,
  and then 148 MiB where the long ones came in bursts. Four such loads now peak at 100 to 108 MiB.
- **Cost.** Long rows are flushed to more components, which are merged later. Repeated texts are held more than once in memory if their distinct values exceed 2 MiB.
- **Test.** `TreeTest.AFlushOfLongTextsTakesASmallPartOfThemAtATime` and `ASliceOfLongTextsIsFlushedInPartsAndItsNeighbourWhole`, both seen to fail, and `PackedRows.LongTextsArePackedHoweverFewTheyAre`.
