# Pacing writes by their flushes

**Problem.** Offered 15M records a second on a disk that allows about 10, three nodes saved 3.9 and 4.9M, with 533 and 384 elections. Admission saw only commits, so the log took the disk until it was full.
Each relief then added work: followers flushed for themselves after 2 s, and leaders handed over. Rows set aside kept the log too, since their tree flushed only when urged.

## Options

A prototype, with a log of 1.6 GiB, one run each:

| | M/s | elections |
|---|--:|--:|
| Rows set aside persist with the records | 4.7 | 336 |
| Followers wait 30 s | 4.0 | 493 |
| The rate is proportional to the log's room | 5.9 | 0 |
| All three | 8.3 | 0 |

What was built differs in three ways, which were reasoned and not measured apart.

- The rate goes by one number, the pressure, for memory as for the log. A rate proportional to the room would throttle a small node before anything forces a flush.
- A leader also feels the pressure of a follower that it needs, since that follower may lead nothing.
- A follower asks its leader for a checkpoint, in place of any timer. A longer timer would leave its log full for longer when the leader is gone. The leader declines if that would flush a slice that is being filled.

## Measured

`bench grid --nodes 3 --meters 6000000 --speed 80 --seconds 8`, with 12 partitions and the log's limits cut to 1,000 and 1,500 MiB. Nodes and senders shared four cores and a disk with other work. One run each, and both were right.

| | mean M/s | elections | times that a log was full |
|---|--:|--:|--:|
| Before | 3.8 | 86 | 13 |
| After | 5.2 | 0 | 0 |

With `--memory 512MiB`, the usual log, and the same load, it saved 3.2M a second with no election, and the largest node reached 495 MiB.

## What failed, and what is left

At first a flush that stood still for 5 s switched pacing off, so that its node would fill and hand over. But a flush that is merely starved looks the same. Now such a node hands over once its pressure is above 0.9.

**The rate is not steady.** Single seconds ran from 0.1M to 15M. Followers still flushed for themselves 57 times, for a cause not found; at 80 times real speed their leaders may have declined.
With a log of only 500 MiB, which is less than the open slices need, and on a busier host, a log still filled once, with 10 elections. Where memory is short, writes mostly stop at the limit rather than slow before it.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Pacing

A write is acknowledged before it is flushed, so writes could outrun flushes. A node's **pressure** says how far they have. It is the greatest of these three:

| of | 0 at | 1 at |
|---|---|---|
| Its log | 4 GiB | 5.5 GiB |
| The log of a follower that it cannot commit without | 4 GiB | 5.5 GiB |
| Its unflushed records | Seven eighths of [their share](../docs/internals/storage.md#memory) | All of it |

At a pressure of *p*, the node admits 64 MB × (1 − *p*) / *p* a second. So the rate settles where flushes keep up, and no leader has to hand over.
A log that has freed nothing for a minute is stuck, and exerts no pressure. It fills up, and its node hands over.
