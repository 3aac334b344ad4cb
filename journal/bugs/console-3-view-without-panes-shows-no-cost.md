# A view without panes shows no cost and no lag

- **Found by** a model, testing 0.5.0.
- **How it shows.** A view that used its window's edges in a filter took nine tenths of the nodes' processor time. The console and `millrace.views` gave 0 s and 0 B. Another was minutes behind, with a lag of 0 s.
- **Cause.** Views are charged parts of their pane set, and such a view has none.
- **Fix.** Each node that recomputes a view tells the first shard's merger, every second, the processor time and memory that this took, and how far it has come while subscribers wait. The leaders' time comes with their answers.
  The time for decoding a stacked view's source rows, and for making JSON, is charged to no view. Until an upgrade is finalized, the figures are NULL.
- **Tests.** `test_a_view_without_panes_is_charged_for_its_windows`, and SharedReads.AViewWithoutPanesSaysHowLateItsSubscribersAre.
