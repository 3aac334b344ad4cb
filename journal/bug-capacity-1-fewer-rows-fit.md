# A view by meter fails at a size that 0.3.0 answered

- **Found by** a model's review of the tests.
- **How it showed.** With `--memory 256MiB`, a window of 1.5M rows fails with `53200`, and one of 1M does not. Release 0.3.0 answered 1.5M within 200 MiB, and 2M within 247.
  In simulation, at 8 MiB, the most groups fell from between 70,000 and 80,000 to between 30,000 and 40,000.
- **Cause.** The [fix for overruns](bug-record-3-view-by-meter-overruns-memory.md) made a merger refuse a final or a read unless assembling the window fitted the views' share. The window was then
  recomputed, for which its rows must fit half of that share. At 2M rows, that fix's checks before unpacking also shed the set.
- **Fix.** In part. Only a revision needs room to be assembled. A query takes a closed window whose rows do not fit in parts, as a roll-up does. Taking out the checks before
  unpacking answered 2M rows too, but a node then took 286 MiB of 256 under steady load, so they stay.
- **Cost.** Assembling a final or a read is not counted, and only the limit on the set bounds it. The 2M rows take about 4 s, since each part scans the window.
  A subscriber gets no parts, so the final of a set that is shed is still `failed` if its rows do not fit: at 2M rows, which 0.3.0 sent, but not at 1.5M.
- **Test.** `test_a_window_of_as_many_rows_as_release_0_3_0_gave`, with 1.5M and 2M rows, and `Rollups.AWindowThatIsTooLargeForOneNodeIsSavedInPartsAndInOrder`.
  `test_a_final_of_as_many_rows_as_release_0_3_0_gave` is expected to fail at 2M rows.
