# A view without panes shows no cost and no lag (open)

- **Found by** a model, testing 0.5.0.
- **How it shows.** A view that used its window's edges in a filter took nine tenths of the nodes' processor time. The console and `millrace.views` gave 0 s and 0 B. Another was minutes behind, with a lag of 0 s.
- **Cause.** Views are charged parts of their pane set, and such a view has none.
- **Fix.** The figures are now NULL, and no longer a false zero. Measuring them is still open: such a view is computed by each node that follows it and by the leaders that it pulls from, and none of those reports to the mergers.
- **Test.** `test_a_view_without_panes_is_charged_for_its_windows` is expected to fail. `test_a_view_without_panes_is_not_said_to_cost_nothing` holds the NULLs.
