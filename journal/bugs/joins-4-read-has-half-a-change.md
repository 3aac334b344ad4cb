# A read has a dimension's change in only part of a window

- **Found by** a model, testing the fixes.
- **How it showed.** Each meter had one row in a colocated dimension, which led to one in a small dimension. While those were updated, 62 of 477 reads of a hopping view had a meter in two groups of one provisional or restated window. 0.5.0 has it too.
  The tests of the fix showed it in 13 of 59 first finals as well.
- **Cause.** A window's panes came from several pulls, each with its own snapshot. There were three ways:
  1. A merger pulls its sealed and its open panes in different rounds.
  2. A stretch that went stale while others were being read again kept the old state for the next final.
  3. A recomputation keeps panes from one run of windows to the next, and pulls a hopping view's layers one by one.
- **Fix.** Each answer has a `DimensionStamp`, and panes whose stamps do not fit make no read or final. The reader asks again, and after four tries computes the window from the records. A recomputation that meets a change starts its run of windows again, from snapshots that the leaders keep. See [the decision](../shards-that-agree.md#panes-that-agree).
- **Cost.** 25 bytes for each set in an answer. A read or final that races a change takes further rounds, and a scan if backdated changes come faster than the rounds.
  With 100,000 groups, 160 MiB and 20 backdated changes a second, three pairs of runs gave median finals of 0.23 to 0.30 s instead of 0.20 to 0.22 s, and reads of recent windows of 0.42 to 0.46 s instead of 0.32 to 0.38 s. The worst final was 0.9 s, against 1.1 s before.
  Of 40 reads of all windows, one failed with `57P03` and one with `53200`. Before, none of 51 failed, but each run had at least 16,000 halved rows. A tester's worst finals on shared cores, with a kill and a pause, rose from 3.5 s to 6.0 s, in a build with other fixes too.
- **The rest.** That left revisions, views on views, and partitions that had logged different versions of a small dimension. The stamps also collided. [Another decision](../one-version-of-a-dimension.md) ended those.
- **Tests.** `ChangingPrices` and `OnePrice` in `cluster_sim/tests/small_dimensions_test.cpp`, `window/tests/stamp_test.cpp`, `views/test_reads_amid_dimension_changes.py`, and the simulation's `joins_one_version`.
