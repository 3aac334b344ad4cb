# shards-1: on starved nodes, shards disagree and every view scans the table

**This has since been mended** by [named cuts](../named-cuts.md), as the same fault as [skew-2](skew-1-and-2-shards-agree-by-luck.md). The rest of this page is from before. No answer was wrong in any run.

- **Found by** `bench hub` beside a compiler ([figures](../sums-of-stretches.md#shards-that-disagree)), and again by a second reader.
- **How it shows.** Finals come tens of seconds late. `window_shard_disagreements_total` rises by thousands, and `window_records_scanned_total` by hundreds for each record.
- **When.** The table has several shards, and corrections or changes of a dimension keep moving records within the views' windows. The nodes get less processor time than they need.
- **Cause.** Pieces of a window are joined only if they [have the same moves](../shards-that-agree.md). Leaders see to that by giving all shards one snapshot, but they keep it only for seconds, and a reader's pulls wait only 100 ms for each other. Slow shards miss both.
  The final is then left out of the log, and each view's subscribers read it. After four more answers that differ, each computes its window from the table. Those scans take the processors that the shards lacked already.
  This follows from the code and the counters. No run was traced.
- **What is mended.** A subscriber's read of changed windows waits up to 20 s for the shards to agree. Finals do not.

## Figures

These are single runs of `millrace bench hub --meters 1000000 --seconds 70 --history-seconds 200 --sample-every 1`, with 2 GiB for each node. The nodes and the load shared six cores of a 32-core host with other work.

| nodes | runs on those cores | the host's load | disagreements | scans for each record | latest final |
|---|--:|--:|--:|--:|--:|
| Nine | 1 | about 70 to 100 | 196 | 3.6 | 0.6 s |
| Nine | 2 | about 80 to 105 | 11,522 | 1,035 | 52 s |
| Nine | 2 | about 80 to 130 | 9,088 | 691 | 89 s |
| Nine, with the patch below, beside the last | 2 | the same | 27,184 | 149 | 81 s |
| Six, one cut off for 15 s | 1 | about 70 to 90 | 35 | 3.1 | 0.4 s |
| Six, one cut off for 15 s | 2 | about 80 to 105 | 2,749 | 110 | 34 s |

Each run caught up after its load had ended. We do not know whether one recovers under load, once it has its processors again, nor whether 0.5.1 does better.

## Options

| option | verdict |
|---|---|
| [Finals wait too](../patches/finals-wait-for-agreement.patch) | Not taken. It scanned a fifth as much, but finals were as late: the shards stayed apart, and readers scanned after their wait. On sound nodes it would hold up a final that one scan gives sooner |
| Views that share a set share one recomputation | Not tried. It would bound the cost, and leave the cause |
| Leaders keep a seal's snapshots until every shard has had them | Not tried. It would remove the cause for finals, but a shard that is down would pin memory and files |

**Test.** None fails, since it takes starved processors and hundreds of views. `WindowsComeFromTheRecordsIfTheShardsNeverMeet` shows the scan, and `SubscribersWaitForTheShardsToAgreeOnChangedWindows` the part that is mended.
