# What ending the wrong answers cost `hub`

**Problem.** The fixes of 0.5.1 made `hub` 2.4 times dearer, and nobody saw it, since it was never run at full size. So this time it was timed before any speed work.

```sh
millrace bench hub --seconds 65 --history-seconds 120 --seed 7 --sample-every 20 --node-arg=--memory=14GiB --json
```

Three runs of each alternated on an otherwise idle 32-core EPYC, with no warm-up. In the first run of 0.5.1 and the last of the fixes, the host kept the processors waiting for over 30 s in all.

| in the order run | 0.5.1 (0faa8a98) | with the fixes (2989cf0a) |
|---|--:|--:|
| Records a CPU-second | 111k, 122k, 124k | 125k, 123k, 116k |
| Provisional rows | 2.2M, 11.8M, 10.9M | 21.0M, 17.0M, 12.2M |
| Acknowledgement p99, ms | 1,713, 269, 295 | 318, 224, 354 |
| Final p99, ms | 1,381, 977, 903 | 978, 1,084, 1,069 |
| Restatement p99, ms | 2,996, 1,782, 1,645 | 1,978, 1,853, 4,288 |

**The cost is the same within the noise, and more revisions are sent.** The fixes were not timed one by one, and those that testers made after 2989cf0a are not included.
The script kept only the start of each run's report and hid its exit status, so these runs do not show that the answers were right. The cluster tests check a small `hub`.

Two smaller costs were measured apart: [unnamed writes](turns-among-transactions.md), and [erasures under totals](totals-follow-their-sources.md).
