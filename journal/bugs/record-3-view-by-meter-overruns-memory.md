# A view by meter took nodes to one and a half times their memory

- **Found by** a model tester who checked a record of requests.
- **How it showed.** With 3M meters at 300,000 records a second, nodes with `--memory 256MiB` took 275 MiB as mergers, and 370 MiB to recompute the view.
- **Cause.** Panes take about ten times as much unpacked as they do on the way, and were charged only afterwards. Assembling a window takes about 100 bytes a group, and was not charged at all.
- **Fix.** In part. A merger or reader estimates what an answer will take, and asks for less time, or fewer groups, if that is too much. A merger reserves room before it
  assembles a revision, and a leader keeps room for its largest filler to grow. That load now peaks at 234 MiB. The estimate alone left 264 MiB at 1M meters, where the set fits and is published.
  At 5M meters and 500,000 records a second, nodes still reach 255 to 266 MiB about when they shed the set. I first blamed the merger's tables. A trace of the peak
  around each of its steps showed otherwise: on both mergers it rose between steps, while they held 1 to 22 MiB of panes, and last just after the set was shed. That points to the leaders' scans
  on the same nodes, for catching up and recomputing. A heap profile then showed two workers of one scan doubling their tables at once, to 126 MiB: each had counted on the same room,
  and could grow by 24 MiB in a step whatever the node's size. Now they take turns while the room would not do for all, and a step grows by at most a 64th of `--memory`.
  With eight workers, a recomputation went from over 256 MiB to between 181 and 220. The steady load peaked at 237 to 242 MiB in four runs, but at 230 to 246 in four without the change,
  so those runs do not show that it is cured. Scans for different requests [still do not take turns](paused-7-scans-of-several-views.md).
- **Cost.** A scan uses fewer workers while it nearly fills the views' memory. Where the views' memory is nearly full, a large set is suspended, or goes without revisions, sooner. A window with a row for each meter [fails sooner](capacity-1-fewer-rows-fit.md) too.
- **Test.** `test_workers_that_divide_a_scan_do_not_count_on_the_same_room`, seen to fail; `test_millions_of_meters_at_one_instant`, which fails on 0.3.0; `test_a_window_of_millions_of_meters`, which need not; and `test_a_view_by_meter_under_steady_load`, with 5M meters, seen to fail.
- **The rest.** Views borrowed room that uncounted buffers were using. Those are now measured and charged: see [the design](../memory-of-many.md). The steady load went from about 280 MiB with the program to between 223 and 245 in seven runs.
  That margin is too small to call it cured, since tables that grow within a step are still charged only afterwards. So it stays open, and its test may fail.
  Eight later runs, on a busy machine, peaked at 208 to 238 MiB. No further fix was tried.
- **Sums.** With 1.2M meters the set just fitted, and its first final made sums that were charged only afterwards: 263 to 265 MiB. They are now charged first, and the set is suspended instead: 218 MiB.
  With 1M meters the peak is 247 MiB, and with 1.6M it is 255, so it stays open. Assembling a final is still not charged, and takes about 70 MB for 800,000 groups. That would have to be done in pages.
- **Joins.** A merger's joins are [now charged](analyst-1-merger-joins-uncharged.md). The steady load then peaked at 220 to 243 MiB in seven runs, so its test is an ordinary one, and no longer passes either way.
  In the fullest heap profile, of 169 MB, the largest item was 42 MB of slots of the leaders' scans. Assembling a final was still not charged, and I found no load that shows that.
- **Finals.** Their assembly is [now reserved](../memory-backstop.md#finals). The steady load then peaked at 221 MiB, in one run. A view's own work is never stopped by the backstop, so this margin is much as it was.
