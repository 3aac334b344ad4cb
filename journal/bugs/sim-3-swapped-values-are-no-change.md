# Views never saw some changes of a small dimension

- **Found by** the simulation, in 5 of its first 300 seeds with a small dimension.
- **How it showed.** After `UPDATE prices SET by_day = by_night, by_night = by_day`, reads and finals of a joining view kept the old prices for good. So they did after a row's value went from 2 to 1 as its version went from 1 to 2. It takes no fault.
- **Cause.** Partitions tell a dimension's states apart by a digest, which was the sum of a CRC of each value. Its seed was meant to hold the column and the row, but was cut to the row's 32 bits. A CRC is also linear, so other pairs of changes cancel far more often than 64 bits suggest.
- **Fix.** A state also has a sum of XXH3 hashes, and two states are equal only if both agree.
  Replacing the digest would have been less code. But each change of leader between the releases, and each restore of an older backup, would then have restated all of a table's history.
- **Cost.** One more pass over a dimension when it changes, and a field in layout 7. Until `--finalize` only the leader's memory has it, so such a change can still be missed if a partition gets a new leader within that half second.
- **Test.** `SmallDimensions.ValuesThatChangePlacesAreAChange` in `src/cluster_sim/tests`. The first guesses, the mending of open panes and chained joins, were wrong.
