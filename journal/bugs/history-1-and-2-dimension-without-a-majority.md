# history-1 and history-2: a small dimension without a majority delays other views, and their errors

**Open.** A model tester found it on commit 6ac57f47. A read of a view that joins it is refused after 15 to 45 s, and the error names the wrong table. Views that join nothing get finals 6 to 24 s late. Both still show.

**Cause.** A leader waits for the dimension and then redirects, which the puller takes for a long scan. The step holds one of the table's two places in the read queue meanwhile, and the planner has one list of missing partitions for all sets.

**The fix to try.** Refuse at once with the dimension's name, and keep what is missing by set.
