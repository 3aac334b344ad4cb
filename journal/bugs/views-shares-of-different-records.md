# A provisional row of a divided DISTINCT counted half of a record

- **Found by** the simulation, in 7 of its first 200 seeds, once `n` was a `count(DISTINCT ...)` that its model knows. Before, only one read at the end of a run checked such a count.
- **How it showed.** A read or a revision of an open window had a sum of two records and a distinct count of one, or a sum and a count of zero. Dividing by that count would have failed the window. Finals were right.
- **Cause.** A group's distinct values come from every shard, and its other states from the first. Open pieces were compared only by their corrections, which is enough when each record belongs to one shard.
- **Fix.** Shares of values are joined only if their open panes stand at the same cuts (`OpenStatus::cuts_of`), also in a revision that is `incomplete`.
- **A first mistake.** The digest did not say where the panes end, so a shard that had dropped its open ones agreed with one that had not. One seed in 1,400 showed that.
- **Rejected.** Comparing counts of records is not exact, since two shards can each be ahead in another partition. Treating every write as a correction would add a round of deltas to each revision of a busy table.
- **Cost.** A revision whose shards differ is skipped, and a read asks again. How often that is on many machines has not been measured.
- **Test.** `Widths.TheSharesOfAnOpenWindowsValuesAreOfTheSameRecords`.
