# A view by meter fails at a size that 0.3.0 answered

- **Found by** a model's review of the tests.
- **How it showed.** With `--memory 256MiB`, a window of 1.5M rows fails with `53200`, and one of 1M does not. Release 0.3.0 answered 1.5M within 200 MiB, and 2M within 247.
  In simulation, at 8 MiB, the most groups fell from between 70,000 and 80,000 to between 30,000 and 40,000.
- **Cause.** It came with the [fix for overruns](bug-record-3-view-by-meter-overruns-memory.md) or soon after. By the code, a merger sheds a set unless assembling its window fits the views' share, and a window
  that is recomputed must fit half of that. Before, assembling used memory that nothing counted.
- **Fix.** None was tried. Taking the reservation out would let nodes outgrow `--memory` again, which is worse. A reader could take such a window in parts, as a roll-up does.
- **Test.** `test_a_window_of_as_many_rows_as_release_0_3_0_gave`, which is expected to fail, and passes on 0.3.0.
