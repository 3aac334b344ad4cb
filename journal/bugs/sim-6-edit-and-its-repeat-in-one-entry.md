# An edit was made, and its statement told that it was not

- **Found by** the simulation. No release had it: it came with the fix of [leads-16](leads-16-update-half-done-by-one-crash.md).
- **How it showed.** After a link broke, a `DELETE` said `DELETE 0`, and the record was gone. An `UPDATE` that is told so reads the record again, and would change it twice.
- **Cause.** The first try still waited at the leader when its repeat came, and both went into one entry. An edit's identity is noted only once its entry is decided, so the repeat was judged, and found stale.
- **Fix.** A repeat waits for the next entry.
- **Cost.** None.
- **Test.** `Edits.ARepeatThatArrivesWithItsFirstTryIsNotStale` in `src/cluster_sim/tests`. Two tests that broke links at random did not fail without the fix.
