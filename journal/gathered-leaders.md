# One leader for each set of replicas

**Problem.** A record cost 950 ns on six nodes, 554 of them on the loop. Every request went to six leaders, and brought each of 64 partitions 58 rows.

A prototype took a record from 460 ns to about 310 on six nodes, and from 1,330 to about 700 on forty with one group and leader a set. It was first held back, because the loss of such a leader [stopped writes for 5.0 s, against 2.2](takeover.md), on four cores that compilers shared.

**Decision.** A table that is not given `partitions` gets two for each node, and at least 18, since the count cannot change. Each set of replicas has one leader, until that is busy or leads 20 MB a second. Requests of any size wait for the beat.

## Measured

Figures are nanoseconds of server CPU a record, for `bench grid` on six nodes at 1.5M records a second for 30 s. Each pair ran at the same time, on a 32-core guest with a load of 60 to 120. All runs were right, and both sides merged two thirds of their records.

| | in all | second half | loop | log | flush | merges and the allocator's reserve | bytes sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 1,124 | 723 | 486 | 46 | 73 | 197 | 101 |
| After, with 12 partitions | 810 | 499 | 398 | 43 | 59 | 83 | 93 |
| Before, under `perf` | 1,238 | 921 | 572 | 56 | 110 | 194 | 101 |
| After, with 18, under `perf` | 947 | 657 | 450 | 50 | 106 | 92 | 94 |

That is 1.3 to 1.4 times the rate. **The target of 1.75 times 0.4.0 is not shown.** The one pair with 0.4.0 itself gave 839 against 940. In it 0.4.0 merged nothing, and the host stalled both for seconds.
First touches of memory took 175 to 900 ns a record on this host, by the minute, so these figures do not compare with those of an idle one. Acknowledgements' p99 could not be judged there.

On 80 nodes with 10 views, the last five seconds of a 15 s run took 2.7 cores, against 5.1 for 0.4.0. The whole runs, with the nodes' growth, cost 3,390 and 4,230 ns a record.
Beside a native run, CSV cost 912 against 770, and NDJSON 1,066 against 711. Each of these is one run.

## Each change by itself

| change | result | |
|---|---|---|
| Placement, with larger requests waiting for the beat | Loop 474 to 361 | Kept |
| A live feed reports once in 250 ms of event time | A fifth fewer messages. The loop's samples outside page faults went from 499 to 490 and its clock from 461 to 466, so a gain in CPU is not shown | Kept. Finals come about 0.1 s later (calculated) |
| A flush takes up to two million rows, so that a slice stays one file | Flushes 65 to 63, and 46 to 40 for each record merged | Kept |
| A sync starts once nearly all of a few busy groups have joined | Not measured apart. It spares a node with under eight groups a wait of 4 ms | Kept |
| A ten-minute component settles at 12 million rows | Not measured. With 160 partitions on 80 nodes, the utility's would otherwise never reach two hours | Kept |
| Relays on 80 nodes, where only about 28 now lead | Second half 1,990 to 2,040 | Dropped |
| [A profile-guided build](patches/profile-guided-build.patch) of five layers | Loop 575 to 576, 603 to 569, and 558 to 582 | Dropped |

**A gain that was not one.** The first runs merged as little as a twentieth of their records. In a large partition, fast clocks alone open the slice after the last one, so a stream that had stopped did not look so, and the benchmark ended before its merges.

## What the profile says of the rest

With 12 partitions, the loop's samples came to 441 ns: sending 92, first touches 51, admission 40, receiving 22, filling slices 21, sleeping 19, and a long flat tail.
Late records cost the earlier layout about 20, in decoding and encoding a partition's header for nearly every entry. That is most of the 28 by which the loop had grown since 0.4.0.

| not built | the most that it could gain | why not |
|---|--:|---|
| Lean admission | 13 | That is all that checks, copies of keys, routing and building entries now take |
| Logging from the received buffer, with one checksum | 5 | Direct writes need alignment |
| Progress carried by the write | About 15 (estimated) | Progress counts only once every partition has answered, so it would wait for the next request |
| Feeding the third replica only every 100 ms | About 20 (estimated) | One follower would have to inherit all of a leader's groups, and any slow sync would delay its acknowledgements by a beat |
| Heirs that leave their entries to the log | 20 bytes of memory a record | A takeover would read 300 MB from the disk |

Of the 93 bytes that are sent, about 41 are entries, 29 are flushed files and 19 are merged ones.
