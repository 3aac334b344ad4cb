# A load of long texts takes a small node past its memory (open)

- **Found by** a model tester of the loads
- **How it showed.** With one partition and a few texts of 200 KB, nodes reached 147 to 151 MiB of 128. 0.3.0 does the same.
- **Cause.** A flush copies its rows, and one step of it is bounded in rows only.
- **Fix.** Not finished. Bounding a step by the slices' bytes made the tester's script pass. But it took the least row count of all slices, so one slice of a
  few huge rows would have cut the others into thousands of components. A bound for each slice passed the script too, with about 100 MiB, but has had no seeds or cluster tests.
- **Cost.** None.
- **Test.** `TreeTest.AFlushOfLongTextsTakesASmallPartOfThemAtATime` is expected to fail.
