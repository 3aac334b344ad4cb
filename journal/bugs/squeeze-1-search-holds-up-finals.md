# squeeze-1: deleting a faulty meter's readings stops a table's first finals

**Open.** A model tester found it on commit 6ac57f47. Under 300 views, a `DELETE` of 885 rows stopped all finals for 13 to 18 s. With the shared searches of [squeeze-2](squeeze-2-a-search-for-each-stretch.md) it still shows: 24 s, on a busy host.

**Cause.** The search for lost extremes runs inside the round that also seals, and all sets of the lane wait for it.

**The fix to try.** Search beside the seals, so that a first final waits only for its own set.
