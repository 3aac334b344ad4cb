# Publications

## The problem

Nothing could leave Millrace unless its user ran a daemon that subscribed, kept a cursor and retried. A publication does that inside the cluster. Three things made it more than a subscriber.

1. A subscriber that resumes gets changed windows whole. Kafka needs a tombstone for each row that left, and a new sender does not know the old rows.
2. A cursor passes an empty window without a message. If a sender delivers a window and dies before saving its cursor, and a late record then empties the window, the destination keeps a false alarm for ever.
3. A sender that was replaced may only be paused, and go on later.

None of the rejected options below was built. They were judged by reasoning, and by reading librdkafka's header and Kafka's transaction coordinator.

## Where the cursor is kept

| option | for | against |
|---|---|---|
| The catalog | The definition is there | Each change is a new version that every node fetches and stores. A webhook needs one for each batch |
| Kafka, as a consumer group's offset in the same transaction | The usual way to exactly once | It does not answer problem 1, so the topic must be read anyway. Offsets expire. It needs a group's rights, and does nothing for webhooks |
| **The table's clock** | It commits a small record several times a second already, and it decides retention. A claim there fences the old sender | An accepted loss of the clock takes the cursor back |

## How Kafka's old rows are known

| option | against |
|---|---|
| A hidden table of the keys sent | Every row is written twice, and erasure must reach that table too |
| Tombstones only where the change log says that records were removed | A window that is read may already lack a record whose deletion has no number yet. The later restatement then finds it unchanged, and the tombstone is never sent. `HAVING` and top N lose rows without any deletion |
| A tombstone for every old key, and then the whole window | Consumers see each alarm clear and fire again |
| **Reading the topic back** | It needs the right to read, costs a scan from the window's first message, and cannot see what Kafka has deleted |

Once whole windows are compared with the topic, the cursor need not be in the transaction. A sender starts from a cursor that is a second or so behind, everything that it repeats comes whole, and what the topic has is left out. Transactions
then give only fencing and whole windows. That also holds on librdkafka's mock, which has no fencing. The same reading finds the windows of problem 2.

The first plan found the place to read from by timestamps. Those depend on clocks and on the topic's timestamp type. Instead each message has the latest window end sent so far, which never falls along a partition, and the reader steps back by doubling.

At first only whole windows were compared, and the mergers' changed rows were passed on if their window was no longer in memory. In the simulation, where every other node remembers only a few rows, 19 of 100 seeds then sent a row twice:
the mergers send what differs from any version that they have given out. Now every change is compared, and the remembered keys go to disk so that the topic is seldom read.

A window's keys may not fit in memory. They then go to disk with the new rows, and are compared one share of the hashes at a time.

What was checked about Kafka:

| assumption | source |
|---|---|
| When `init_transactions` returns, the last producer's transaction is wholly committed or aborted, and that producer is fenced | `rdkafka.h` 2.0.2. The coordinator's `prepareInitProducerIdTransit` answers `CONCURRENT_TRANSACTIONS` until the markers are written |
| `init_transactions` and `commit_transaction` may be called again after a timeout | `rdkafka.h`: both are "resumable" |
| An error may be abortable or fatal | The same. The sender does not tell them apart: it starts again with a new producer |
| A `read_committed` reader ends at the first open transaction, which may be another producer's | So the ends are asked for as `read_uncommitted`, and the reader waits for them |

No broker could be installed: conda-forge has only clients. The stand-in was written for this, and librdkafka's own consumer reads its markers and aborted transactions.

## Webhooks

A webhook cannot be read back, so each batch is recorded in the clock before it is posted: its number, a digest, and its windows. That costs one commit a batch. It stops a replaced sender, tells the next one which windows are in doubt, and lets it give a repeated batch the same key.
A key made from the content alone was rejected: a row that goes from A to B and back to A would be dropped as a repeat. The number is at least the time of day in milliseconds, so that it still rises after a loss.

## Finals during a reading of the topic

At first the sink read the topic when a change reached it, and finals queued behind. With 3M messages in the topic and 256 MiB, one straggler a few seconds held each final for 3 to 13 s, and that grows with the topic.
Queueing the changes in the sink would need room without bound. So the subscription asks the sink to prepare before it gives a change, in the task that follows changes. The reading fills a second store, and is repeated if one of its windows is written meanwhile.

## Erasure

| problem | rejected | built |
|---|---|---|
| Remembered keys lay in spill files | Restarting the sender at `VACUUM`: it reads the keys back from the topic. Keeping only hashes: a tombstone needs its key | All spill files are encrypted, which covers cursors and subscribers too. The sender forgets after `VACUUM`, and keeps only a hash of a key that it reads back with a tombstone |
| No restatement told of a roll-up's rows whose records had expired | An ordinary change: totals on top would be saved again. Handing senders the rows: the clock would keep the key for as long as a destination is down | The clock keeps only the times, in a history that just subscribers follow. The cost is a pass over the roll-up |

## Losses

A loss can take the position back, and then nobody knows which later windows a webhook has. An empty message for each window up to the present has no bound if the whole position is lost. One `clear` message has.

## Retention

The clock holds records for the first window not sent, and for changes not sent, up to a limit. The default is the retention itself, up to a day, so a dead destination at most doubles a table.
Stopping at every notice of a changed window that retention has taken was rejected: one straggler at the edge of retention would stop a healthy publication. The clock notes when the limit made it let go, and only then is such a notice an error.

## Figures

Three local nodes, on a machine whose load was three times its cores, so the elapsed times are rough.

| | |
|---|---|
| From stating progress to the commit of a final of 100 rows, at the stand-in | 27 to 79 ms, over 40 windows |
| From killing the sender to the next final's commit | 0.2 and 0.4 s |
| One window of a million rows, to the mock | 3.9 CPU-seconds on all nodes with computing it, and 24 s. No node passed 210 MB |

The sender waits for the brokers after each batch, so round trips bound the last figure. Nagle's algorithm was the first guess, but turning it off in the producer gained nothing that could be measured.
Batches had 256 KiB then, and 100 publications took a node to 340 MiB of 256. A batch now follows its publication's share of the memory.

One bug was planted: a webhook's sender did not record its windows in doubt. No seed in 100 caught it, so that path rests on its cluster test.

## Years of empty windows

Nobody knows which windows had the records that a deletion took, so a publication was given every window of the period. One stray record under one-second windows made that 126 million, and later changes waited behind them.

| option | why not, or why |
|---|---|
| Keep the longest stretches that were never sent in the position | A bounded list does not help a view that is sparse throughout, and each change of it must be saved before a window is sent |
| Tell of each stretch without records at once (chosen) | The walk knows them anyway, and nothing is stored. A webhook gets the `clear` that it must already understand. For Kafka the sender looks up which of those windows the topic has, in what it reads back anyway |

The last 10,000 windows of a period still come one by one, as for any subscriber, so ordinary deletions look as before. The test that waited in vain now takes a second. The simulation's periods are too short to get there, so it was also run with that number set to 1.
