# The upgrade changed the ranks of a top that is partitioned by jsonb

- **Found by** a model reading the fixes.
- **How it showed.** Groups with `[2.5]` and `[2.50]` both had rank 1 in a final of 0.3.0, and 1 and 2 after the upgrade.
- **Cause.** The fix of views-10 compared a top's partitions by value in `Ranking`, which runs stored plans too.
- **Fix.** `Ranking` takes the plan as it is. The binder already puts the comparison by value into new plans.
- **Cost.** An old view still ranks `2.5` and `2.50` apart, until it is replaced.
- **Test.** `DefinitionTest.ATopThatAnOlderReleaseStoredKeepsItsRanks`, written with the fix. The failure was seen on real processes.
