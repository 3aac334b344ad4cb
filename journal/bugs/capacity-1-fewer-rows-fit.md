# A view by meter fails at a size that 0.3.0 answered

- **Found by** a model's review of the tests.
- **How it showed.** With `--memory 256MiB`, a window of 1.5M rows fails with `53200`, and one of 1M does not. Release 0.3.0 answered 1.5M within 200 MiB, and 2M within 247.
  In simulation, at 8 MiB, the most groups fell from between 70,000 and 80,000 to between 30,000 and 40,000.
- **Cause.** The [fix for overruns](record-3-view-by-meter-overruns-memory.md) made a merger refuse a final or a read unless assembling the window fitted the views' share. The window was then
  recomputed, for which its rows must fit half of that share. At 2M rows, that fix's checks before unpacking also shed the set.
- **Fix.** Only a revision needs room to be assembled. A query takes a closed window whose rows do not fit in parts, as a roll-up does. For subscribers, their node
  computes it a slice of the groups at a time, writes each slice's sorted rows to disk, and merges those as it does the shards' pages. So its subscribers share one
  computation, and a slow one holds a few pages. Taking out the checks before unpacking answered 2M rows too, but a node then took 286 MiB of 256 under steady load, so they stay.
- **Cost.** Assembling a final or a read is not counted, and only the limit on the set bounds it. The 2M rows take a query about 4 s, since each part scans the window, and
  a subscriber about 2 s and room on its node's disk. Without that room its subscription ends with `53100`, and can be resumed.
- **Test.** `test_a_window_of_as_many_rows_as_release_0_3_0_gave`, with 1.5M and 2M rows, and `Rollups.AWindowThatIsTooLargeForOneNodeIsSavedInPartsAndInOrder`.
  `test_a_final_of_as_many_rows_as_release_0_3_0_gave`, which failed at 2M rows before, `Results.AViewWithMoreRowsThanFitInMemoryGetsItsFinalsAndHoldsUpNoOther`
  and `TopViews.ASubscriberGetsMoreTiesThanFitInMemory`.
