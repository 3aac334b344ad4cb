# Near the peak rate, merges fell behind without bound

- **Found by** a long benchmark run, once.
- **How it showed.** 3,400 components and 29 GB after nine minutes at 1.0M records a second on one core. In a simulated tree whose merges are slower than its flushes, the backlog grew for as long as writes came.
- **Cause.** Merges ran at a lower priority than writes however far behind they were, shared their threads with scans, and waited for a turn of the busy loop after each step of 32,000 rows.
- **Fix.** Once a tree has over four merges due and its node over a quarter of `--memory`, merges get threads of their own at the priority of writes, and take a million rows in a job. No write waits for one.
  The first fix held writes until merges had made up for them. That broke the promise that writes never wait for merges, and was removed.
- **Tried.** Three nodes on one core with 512 MiB each, on a busy machine, and one run of each. The first fix never came into play in these, so "before" is the old scheduling. Every answer was right.

  | load | before | after |
  |---|---|---|
  | 2.25M records a second offered, for 100 s | 1.5M saved, and at most 294 components | 1.6M, and 319 |
  | 2.2M offered, eight analysts, a bucket every 6 s, and merges paused for the first 45 s. From 50 s to 100 s | 755 components became 842, and 549 MB due 553 | 783 became 457, and 515 MB 323 |
  | Records saved in those 50 s | 71M | 64M |

- **Cost.** That tenth of the rate, while an overloaded node catches up. Nothing bounds the backlog if merges hang or the disk starves them, as the promise implies. The long run was not made again.
- **Test.** Backlog.MergesThatAreFarBehindCatchUpAndHoldNoWrite. It keeps the load and the limits of the first fix's test, whose backlog reached 8 MB with one step in a job.
