# Late finals, run again for 0.5.1

**Problem.** The known issues had figures of late finals from 0.3.0 and 0.4.0, some from a shared disk. Nobody knew which still held, or whether [the fix for views that fall behind](catching-up.md) had made overload worse.

8bcfc514 and 2c15bd73 ran `bench/overload.py` in turn, once for each case, on an idle 32-core AMD EPYC virtual machine. The five small cases ran side by side with `--peak 3200000`.
The full ones ran alone, with `--peak 6000000 --stall-minutes 3`. Both peaks were assumed, and the small one was too high. Every run was right.

| case | worst final, 0.5.0 | with the fixes | also, 0.5.0 and then the fixes |
|---|--:|--:|---|
| Small, a burst of 4 times the peak | 6.1 s | 8.0 s | Drained at 1.6M and 2.2M records/s, with 15 and 11 elections |
| Small, 10 times | 5.8 s | 3.5 s | 1.6M and 2.1M, with 14 and 12 elections |
| Small, 300 MiB | 6.0 s | 3.2 s | The largest node took 341 and 270 MiB, with 15 and 9 elections |
| Small, an outage of feeds | 10.9 s | 7.9 s | Live feeds waited up to 3.6 and 2.1 s |
| Small, a burst in which a node dies | | | Under half the rate for 4 and 2 s |
| 30M meters, a hold | 1.8 s | 1.6 s | 2 elections, and none |
| 30M meters, a resend | 5.8 s | 6.2 s | No election, and 3 |

**What follows.** A hold no longer shows as late, and this one run kept to its memory. Finals are still late where three nodes share one saturated core, and beside a resend on four cores. Leaders are also deposed there without a fault.
Single runs cannot rank the two commits on a figure that differs by a third. Nothing was changed, so those rows stay among the known issues.

The rows that need 80 machines were not run, nor a new view and a view by meter at 30M meters.

**One node at fault under the usual load** keeps the 5 s: [the benchmark](../docs/internals/benchmark.md#with-a-node-at-fault) has the figures. In the runs of 0.5.0 that alternated with those, the worst finals took 1.3, 1.1 and 0.8 s.
