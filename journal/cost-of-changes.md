# A change should cost what it changes

## The problem

`bench hub` with 3M meters and ten minutes of history had views scan 1,234M records, for 9M that were sent in a minute. A log of every scan, in similar runs, showed three causes. Their shares are estimates.

| cause | records | why it grows faster than the changes |
|---|---|---|
| 814 cells lost their minimum or maximum | About 1,000M | Each had its whole pane read and joined. Ten times the meters lose ten times the cells, in panes ten times as large |
| Open panes were read again | About 130M | Some move or erasure touches the 40 open seconds between any two scans. Slower scans came more often, since they are spaced to take a second |
| The hourly roll-up read all its groups again | 92M | Its first head may count changes that the next batch has too |

## Lost extremes

| option | verdict |
|---|---|
| Find the group's meters in the dimension, and seek them | A feeder's 1,400 meters are spread over the blocks. At 30M meters nearly every pane loses a cell in every round, so even the key column alone would be 900M values each two seconds |
| Test the stored value before the join | It too decodes one column of every pane in every round, and the bound would be a guess |
| Find the runners-up when a pane is first read again | Every pane would still be read once more, while finals wait |
| Keep the best values in place of the extreme | Sliding sums would merge 48 bytes instead of 8, and could run out of values although no pane has |
| **Keep the counts of the three best values beside the extreme, where removals are routine** | Chosen. Those are tables with a `version_column` or a colocated dimension, so others pay nothing |

The counts may be negative. So the state subtracts like a sum, and a pane is rewritten no more often than before. Ties take one place.
If one record in a hundred is corrected, two places would fail in one cell of 10,000, which is about one scan a second at 30M meters. Three fail in one of a million.

[Corrections in panes](corrections-in-panes.md) had rejected this as a tax that only makes the reading rarer. It missed that the reading grows with the square of the fleet.
The tax is real: the panes that travel and that followers copy are nearly twice as large.

## Open panes

| option | verdict |
|---|---|
| Only skip the fills that would be thrown away | Each refresh still reads all 40 s, and each seal its pane: five times each record. It is kept, since it also spares mending |
| Put open rows into the change log | A removed row does not say where it was logged, so a leader cannot tell whether it had added that row |
| **Compare the last two snapshots** | Chosen. Tombstones, erasure rules and the dimension's newest layers name some series. Their records are subtracted as they were, and added as they are |

It does no harm to name too many series. To name too few for a hidden record is caught, since the numbers of the other records then disagree.
The comparison still passes over the open records twice, without a lookup or an aggregate. Leaders' scans fell from 24% of a profile to 6%, and comparing takes 3%.

## The roll-up

A head could be exact if it had each partition's count of changes. But each shard has its own counts, and heads are stored. Instead the saver takes a window from the mergers again, if they hold it and most of its groups would be read.
If changes go on for longer than they hold it, the window is still read once.

## Comparing rows for subscribers

Cutting groups out of panes took 8% of the profile. It now leaves out the classes and states that the compared views do not take, and cuts a pane once for both versions. That is 1.4%.
Windows that no subscriber follows are still compared. Leaving them out would help only until the subscribers are as old as the changes.

## What is left

With runners-up and mending, the same run scanned 116M records, of which 92M were the roll-up's. It read no cell again, and its answers were right.
The later profiles are of a partly unoptimized build on a busy host, so only the counts are firm.

A mended cell still has its whole pane rewritten and copied to the followers, and the sliding sums start again. At 30M meters that is most panes in every round.
A new merger holds only the panes that finals need. Subscribers' nodes then compute older changed windows from the table, one view at a time. In an overloaded run with four changes of merger, that had scanned 6,800M records when it was stopped.
A change of a small dimension still has all records of its time read again.
