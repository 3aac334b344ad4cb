# A reader's slow view stopped the finals of all the table's views

- **Found by** a model tester of access and limits.
- **How it showed.** A view had one output that takes hours. Another view got no final in 60 s, nor after the slow one was dropped.
- **Cause.** Views share jobs, and nothing bounded one view's part in them: a merger assembles a set's views together, a subscriber's node takes all tops
  together, and a leader fills all sets in one scan, for one round. None of these could be stopped.
- **Fix.** Each view has an allowance of work in each of the three. One that exceeds it is interrupted and computed again by itself: by a
  `SlowView` on the merger, by a task of its own on the joiner, and in lanes of its own with pulls that are apart. That work ends with the view or its last reader, as do
  sweeps, recomputations and subscribers' filters. A wait for history gives up its turn after 3 s. Computing such views where they are read was
  considered, and would have cost them their revisions.
- **Cost.** Two flags in the protocol. A slow set has its own scans and messages, and stays apart until its merger changes.
  Work that never ends still takes a thread, of which a node has one to spare for each 32 MiB of `--memory`.
- **Test.** `test_a_slow_view_stops_no_others_finals`, for an output, `HAVING`, a top and an argument; `SlowViews`; and `Decisions.NoSealWaitsForThatOfASlowSet`.
