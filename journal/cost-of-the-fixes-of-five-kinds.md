# What the fixes of the catalog, holds, erasure, equivalents and receivers cost

The fixes changed the write path, the readers' pulls and the mergers' memory. Fixes have twice made a workload dearer unseen, so both were timed, together and not one by one.

Commits 21e905b6 and c5022fec ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine with six nodes. Every run was right, in 246 windows of `hub` and 180 of `grid`.

| figure, as median and range | before | after |
|---|---|---|
| `hub`, records per CPU-second | 349k (320k to 365k) | 346k (343k to 349k) |
| `hub`, acknowledgements at p99 | 61 ms (61 to 394) | 60 ms (59 to 65) |
| `hub`, finals at p99 | 266 ms (221 to 322) | 320 ms (305 to 325) |
| `hub`, changed rows at p99 | 5.0 s (4.5 to 7.5) | 5.0 s (4.8 to 5.2) |
| `grid`, records per CPU-second | 1.37M (1.32M to 1.44M) | 1.49M (1.49M to 1.53M) |
| `grid`, acknowledgements at p99 | 41 ms (41 to 43) | 42 ms (42 to 44) |

The commands were `millrace bench hub --seconds 65 --history-seconds 120 --seed 7` and `bench grid --seconds 40 --seed 1`, each with `--sample-every 20 --node-arg=--memory=14GiB`.
Neither is dearer. `hub`'s finals may be 50 ms later. Why `grid` came out cheaper was not traced, and it always ran second. Its 40 s were too short to time a final.
