# A view without panes shows no cost and no lag (open)

- **Found by** a model, testing 0.5.0.
- **How it shows.** A view that used its window's edges in a filter took nine tenths of the nodes' processor time. The console and `millrace.views` gave 0 s and 0 B. Another was minutes behind, with a lag of 0 s.
- **Cause.** Views are charged parts of their pane set, and such a view has none.
- **Fix.** None, so it is open.
- **Test.** `test_a_view_without_panes_is_charged_for_its_windows` is expected to fail. The lag has no test.
