# An erasure sent new rows of the erased key

- **Found by** a model tester, whose tables had all features at once.
- **How it showed.** Retention had cut into the oldest windows of a sliding view by meter. After `erase`, a subscriber and a webhook got those windows as `restated`, with rows of the erased meter: 50, 40, 30, 20 and 10 kWh.
- **Cause.** The mergers' panes still counted the expired records, and the erasure subtracted only the stored ones. The follower of changes guarded against that only for roll-ups.
- **Fix.** No merger keeps a pane that counts an expired record. Each round raises the start of the sealed panes to the first edge after the cutoff. It takes the later of the clock's cutoff and that of the snapshots which answered, so an erasure and the cutoff that it met arrive in the same edit.
  The result log then no longer covers those windows, and a subscriber reads them instead of getting row changes.
- **Not chosen.** Widening the follower's guard to all views would go by the cutoff of the subscriber's node, which may lag, and would leave [stress-5](stress-5-key-in-pane-files.md).
- **Cost.** A set whose history reaches the cutoff makes one more round each time that the cutoff passes one of its edges.
- **Test.** `tests/erasure/test_cut_panes.py`, and two cases in `pull_planner_test.cpp`.
