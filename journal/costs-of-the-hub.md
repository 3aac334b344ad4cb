# Where the hub's time goes

## The problem

After [changes stopped causing scans](cost-of-changes.md), `bench hub` gave 84,000 records per CPU-second with 3M meters on six nodes. The aim is about 480,000 with 30M.
Half of that profile was the event loops, whose work hardly grows with the fleet. With 9M meters on three nodes and two minutes of history it gave 185,000, and showed what does grow.

All runs here are single ones, on four cores of a host whose load was three to six times its cores. Leaders moved in most of them. So counts and shares of a profile are firmer than totals.
Every run's answers were right. None had 30M meters.

## What each change gained

| change | before | after | measured with |
|---|--:|--:|---|
| Late rows that come during a flush become strays, and a corrected stray no longer has its open slice flushed | 2,067 flushes, 2,143 components, 619 ns a record in flushes | 630, 358, 235 ns | 9M meters. The two were not run apart |
| Threads keep their allocator's caches while there is room for them | About 6% of the profile in emptying and refilling them | No such item above 0.45% | 6M and then 5M meters, at `--memory 3GiB`, so not quite alike |
| Restatements are 5 s apart while changes come all over the past | 73.8 CPU-seconds; changes heard in 2.5 s at p99 | 66.7; 5.1 s | 1.5M meters and ten minutes, side by side |
| Runners-up are placed without a branch | 55 ns for each scanned record | 34 ns | 9M meters, from the profile |
| A dimension's lookup prefetches while it searches, and has shorter buckets | 23 to 25 ns | 19 to 21 ns, for one more byte a row | Twelve indexes of 833,000 rows, three times in turn |
| Whole panes are compared if most groups have changed | 9.3% of the profile | 8.4% | 2M meters and ten minutes, side by side |
| Headers are decoded once; hashes are sifted; scattered keys' blocks are not cached | | Within the noise | 9M meters |
| Followers copy the history that keeps changing | 519M records scanned, 254 CPU-seconds | 47M, 110 | `grid` with 2% late, 100,000 meters at 60 times the speed, side by side. The later build had all these changes |

Without the spacing and the whole panes, the hub with 5M meters took 97 CPU-seconds, beside 115 for the earlier build.
Beside the last row, punctual `grid` took 54. So late records still cost twice as much there, against an aim of 1.5.

## Flushes without end

A flush leaves in its slice the rows that came meanwhile. A slice behind the watermark is due as soon as it is quiet, and a trickle counts as quiet. So one flush followed another for as long as each met a late row.

| option | verdict |
|---|---|
| Let a small remainder wait for the next flush | That flush leaves a remainder too, so each would write a file for every past period |
| Close the slice when its flush begins | New rows would be strays, but must be checked against that slice too |
| **Move the remainder among the strays, in the order of the log** | Chosen. No checkpoint has those rows yet, so nothing stored changes |

Each period's first rows are strays. If one was corrected, the open slice was flushed with the next checkpoint, so that the files alone had one version of that row. It then overlapped a component, was flushed every time, and views read its panes again.
That rule served backups of files alone, and backups now take the log too. It stays for rows of components.
The price shows only if a loss is accepted and the log is gone: such a stray is then lost with the rest of its period.

## History after a change of merger

| option | verdict |
|---|---|
| The merger reads older panes back when subscribers ask | Finals would wait for it, unless it had a lane and positions of its own. It is the only option that covers every case, and was not built |
| Subscribers' nodes share one pull for each pane set | Every node would still scan the table every 30 s |
| Followers copy all history | Every failover would unpack it before its first final |
| They copy as far back as any change has reached | One late record then copied 147 kB where it had copied under 2 |
| **As far back as two patches in a row have reached, for an hour** | Chosen |

Changes that reach further back than any did before the failover are still computed view by view. The run above had 1,149 such reads, where it had had 3,331.

## Spacing restatements

Mergers could rest between rounds, but every reader of a whole window would end the rest. Resting between comparisons alone would spare no patching or copying. The clock's period spares all of it, and the savers' work too.
The clock does not know how many records changed, so it goes by how much time they cover.

## Wrong guesses

Moves of feeders, erasures that mark ranges, and headers were the first suspects. No move of a meter marked a range. A feeder that moves on time has only open panes read again. Headers took under 3%.

## What is left

| share of the profile | 5M meters, two minutes of history | 2M, ten minutes | what to try |
|---|--:|--:|---|
| Event loops | 41% | about 45% | Log corrections in the entry of their beat's other rows |
| Leaders' scans | 13% | 4% | Aggregate the change logs once for all shards |
| Comparing rows for subscribers | 2% | 8% | Leave out the windows before every subscriber's `from`. A result log's cover would have to widen again |
| Packing deltas, patching panes and copying them | 3% | 6% | Mend a cell without writing its pane again |
| Looking up corrected records | 4% | 4% | Each reads and checks every column of a block |
| Comparing snapshots to mend open panes | 4% | 1% | Remember each chunk's hidden rows |
| The analyst's joins | 4% | 2% | |
| Sliding for whole windows | 2% | 2% | Slide only the view's classes |

The third, fourth and last rows grow with the groups times the history, so they should weigh most at full size.
