# Scans for several views at once take nodes past their memory

- **Found by** a model tester of the fixes.
- **How it showed.** With 6M meters, nodes of 256 MiB and eight workers, three views were made over history after a first, and read at once. Four runs peaked at 236 to 290 MiB, and one
  before the fix of [record-3](record-3-view-by-meter-overruns-memory.md) at 325. The first view alone took 190.
- **A first guess.** All of a node's scans now reserve from [one account](../buckets-and-shared-tasks.md), and the test still failed.
- **A failed attempt.** Having all of a node's scans of history take turns (`patches/shared-growth.patch`) changed nothing: the highest peaks of three runs were 248, 267 and 257 MiB with it,
  and 257, 249 and 257 without. In five of those six the peak was on the node that the views were read through, and the others mostly stayed under 225. So the cause is more likely in how
  readers take in their answers. Step by step, the read of the `count(DISTINCT)` view alone took that node from 121 to 228 MiB, and in another run from 149 to 225, before it was refused.
  All three reads at once reached no more, 223 and 231. That node also began up to 57 MiB above the others, after it had run the `INSERT`s.
- **The real cause** was neither: [free pages](../free-pages.md) took up to 70 MiB, and unflushed rows kept their share beside the views'. See [the design](../memory-of-many.md). The test now peaks near 195 MiB.
- **Cost.** As there.
- **Test.** `test_scans_of_several_views_do_not_count_on_the_same_room`, seen to fail.
