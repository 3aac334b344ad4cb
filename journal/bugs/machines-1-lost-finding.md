# One finding of the checker on 80 machines is unexplained (open)

- **How it showed.** In a run of f20c4a1e a zone was lost, pane sets were suspended, and writes waited for 310 s. One share printed a finding that was not a missing final. Its text was lost.
- **A wrong guess.** Share 0 had crashed while it sent, and the others take its records for saved. That does make later windows differ, but only once its feeds have timed out.
  The watermark was still held by one of them 10 s before the others stopped listening, so this is probably not it.
- **A likely cause.** That run's benchmark [wrote to freed memory](machines-2-client-crash.md), through counters that we had added for it. It could thus have damaged the rows that it kept for its check. That is not proven.
- **Ruled out by reading.** The benchmark drops the rows of a window that was cut off when it moves to another node. A node never begins a window again on one connection.
- **What was run.** All had TLS, gzip, a view of every meter and every window checked. Those of 16 nodes had random pauses of zones and deaths of nodes. None had a wrong row or outcome.

| commit | nodes, and their memory | windows | sets suspended, and widened | resumptions | reads of pages |
|---|---|--:|---|--:|--:|
| f20c4a1e | 16 of 300 MiB | 1,008 | 0, 3 | 57 | 5 |
| f20c4a1e | 16 of 170 MiB | 2,269 | 0, 6 | 212 | 2 |
| f20c4a1e | 16 of 128 MiB | 3,593 | 17, 80 | 483 | 0 |
| 90a9ee79 | 18 of 640 MiB, with a zone lost and 45 s without a majority | 735 | 0, 1 | 35 | 2 |
| 90a9ee79 | 16 of 128 MiB | 2,154 | 31, 61 | 636 | 2 |

The third had 14 findings. The ten that it printed were finals of three views that had not come after two minutes, and those views had four more windows left.
These runs read few windows in pages, and none had gatherers or the combiners of branches.

Two more runs on 80 machines had the same load and lost a zone, without those counters. They [checked 2,309 windows](../where-the-time-goes.md#two-runs-before-the-release), and had no finding.

- **What changed.** The checker keeps ten findings of each kind, so missing finals no longer hide a wrong row. It says when a window that differs had closed without a feed.
- **Tests.** `CheckerTest.ShowsAWrongRowAfterManyMissingFinalsAndSaysWhichWindowLackedAFeed`, and one with a share that crashes in `test_bench.py`. None shows the finding itself.
