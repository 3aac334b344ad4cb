# A result joins one version of each dimension

## The problem

With one price that was updated several times a second, a view on a view sent 3 of 50 first finals with two prices, and an ordinary view on 48 partitions had two in 8 of 4,348 reads. Neither equals any recomputation ([joins-4](bugs/joins-4-read-has-half-a-change.md)). There were four ways:

1. Each leader fetches a small dimension for itself, and `DimensionStamp` compared a partition only with its own past.
2. A revision joined sealed and open panes without comparing them.
3. A view on a view read its source's windows one after another.
4. The stamp added up one CRC for each partition. A CRC is linear, and a small dimension's change often has the same position in every partition, so with four partitions about one change in 256 left the sum as it was. This was found only when the first three were mended and 16 of 1,189 reads were still wrong.

## Telling versions apart

| option | verdict |
|---|---|
| Number the versions, and keep a history of the times that each changed | A node sees only some versions. If a row changes and changes back between two of its copies, it vouches for a version that it never had |
| Compare a digest of all rows | A price for tomorrow would make today's finals differ |
| **Compare a digest of the rows whose `valid_from` is before the end of the pulled time** | Chosen. It needs no order and no history, survives losses and restores, and costs 16 bytes a row |

## Getting one version

| option | verdict |
|---|---|
| Every pull names a version, and the cache answers at it | A partition may have logged a later version for another puller, or have skipped that one. The cache would need its own state of each dimension, beside the log's |
| Pull again until the digests agree | The chance falls with the rate of updates and the number of leaders, so reads can starve |
| The dimension's leader publishes at most a few versions a second | That only raises the chance, and delays every read |
| The dimension's leader pins a version for a read | No partition may ever log it. If the row then changes back, no restatement corrects the result |
| **Compare always. After a difference, pin a snapshot on each leader, and name the versions of one of them** | Chosen. The usual path gains eight bytes. The fallback cannot be overtaken, and its version is in some partition's log |

## Revisions

Skipping each revision whose sealed panes lag would leave a view with none under constant changes, since those panes follow only every few seconds. A further seal round at the newest snapshot would be ahead of the open panes as often as not.
So the merger names the refresh's snapshots, which leaders keep for 3 s anyway, and the revision waits for that round. A leader that lacks them answers from its newest, and the comparison decides.

The first build also aligned after a set's first refresh. That one runs in the lane where stale stretches are read again, so it waited for itself, and held up finals for 3 s. The simulation's limit on finals found it.

## Views on views

The plan was for each source window to carry its stamp upward. Saved windows have none, and one that is patched over hours has no single snapshot to stamp. So the reader takes the partitions' stamp before and after it reads the source, and has the source count all changes up to the first.
If the two differ, it reads again at a pin. It still uses saved windows then, patched from the pinned change logs, because a month of records would be far too dear under constant changes.

## What it does not cover

- Before an upgrade is finalized, messages have no digests and no pins, so ways 1 and 3 stay open until then. Nor does a leader of 0.5.1 align panes. With one such node of three, a joining view got no revisions while a price changed eight times a second. Finals and reads go on.
- Where each key's records are in one group, the groups that a patch reads again may join later colocated rows than the others. Each key has one state, and the next restatement brings the others there. Computing the whole window instead would rewrite a month of every meter at each change. Other groupings [do compute it](bugs/channels-1-one-meter-joins-two-prices.md).
- A leader that is lost during a pinned read makes it start again.

## What it costs

The runs were `bench hub --meters 70000 --speed 3 --nodes 3 --queries 200 --subscribers 100 --seconds 35 --history-seconds 120`, which has 40 moves a second. They had four cores of a machine that was saturated by compilers, so the processor times say little. No answer was wrong.

| build | provisional rows | CPU-seconds | median final | windows recomputed |
|---|---|---|---|---|
| 0.5.1, twice | 292,000 and 273,000 | 59 and 69 | 140 and 144 ms | 14 and 14 |
| The first, twice | 226,000 and 174,000 | 69 and 68 | 217 and 169 ms | 20 and 28 |
| The last, once | 275,000 | 73 | 280 ms | 32 |

Counters showed why the first lost revisions. After each erasure, leaders read the open records anew for each shard, so the shards seldom had the same corrections. Those pulls now meet, and share one snapshot.
Shards also align to the snapshots that their open panes came from, and a restatement's round gives a revision a head start. Those two were not measured alone.

About one window in 25 still skips a revision, because a seal has passed the refresh. Refreshing again at once was written and dropped, since leaders would give the same recent panes in a loop.

That run scanned a third more records than 0.5.1, but further ones showed this to be noise. They had `--seed 7`, and each cell gives 0.5.1 first.

| pair | records scanned | provisional rows | CPU-seconds | median final, ms |
|---|---|---|---|---|
| 30 s, one after the other | 2.7M, 2.5M | 242,000, 264,000 | 58, 55 | 148, 86 |
| The same, beside other tests | 3.3M, 3.1M | 243,000, 204,000 | 56, 49 | 118, 411 |
| 45 s, both at once on four cores | 13.4M, 34.7M | 207,000, 181,000 | 103, 101 | 1,019, 1,664 |
| The same again | 28.6M, 16.9M | 213,000, 205,000 | 98, 95 | 1,216, 1,206 |

The longer runs have a feeder's move. On starved cores the shards' finals then stop agreeing in both releases, and subscribers compute windows from the records. All 1,036 disagreements that were logged in two such runs were of the counts of changes, which 0.5.1 compares too. None was of a torn window.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### One state in each result

A window joins one version of each small dimension, and one state of each partition's share of a colocated one. But its panes come from several pulls, and each leader fetches small dimensions for itself.
So every answer has a `DimensionStamp`. It says where each partition last changed what its records join, and has a digest of the small dimensions' rows if all partitions have the same. Panes whose stamps do not fit are never joined.

| where stamps do not fit | what happens |
|---|---|
| A revision's sealed and open panes | That cannot last: a revision's pull brings all of them to one snapshot. A window whose panes differ meanwhile is skipped |
| A revision's partitions or shards | It is skipped |
| A final or a read from the mergers | The reader asks again, and after four tries computes the window from the records |
| A recomputation | It starts again as a **pinned read**. Each leader keeps one snapshot for it. The reader names one leader's versions, and the others fetch those from that leader or refuse |
| A patch of a saved window that reads some groups again | The window is computed whole, unless each key's records are in one group and only colocated rows have changed. Leaders set `is_mixed` if a dimension's change is among those that they give |
| A view on a view | It takes the stamp before and after reading its source. If that has changed, it reads the source again as a pinned read |

A pinned read cannot be overtaken, so reads and finals go on however often a dimension changes. It never uses the mergers' panes.
It does use saved windows, which it patches from the pinned change logs, until it meets one that may have been saved after the pin.
