# One small view of an hour made the finals of 335 others late

- **Found by** a tester of load.
- **How it showed.** Beside the benchmark's views, one with a window of 60 minutes for one district had their pane set suspended. Finals took 12 to 15 s.
- **Cause.** A set keeps all its views' groups and states for as long as its longest window, and windows of up to an hour shared one.
- **Fix.** Views join windows that are over a third longer only if those have the same filters and states, and so keep all that anyway. A first fix, by leaps in length
  alone, had still let 15 minutes share with one. Splitting a set once it is suspended was considered. Its views would be late first, and then again while the parts read their windows.
- **Since 0.5.0** that rule applies only once a set's cells [foretell trouble](../thousands-of-views.md).
- **Cost in 0.4.0.** More pane sets where lengths and filters both differ. On the utility's load the views now take about twice 0.3.0's processor time, most likely by this fix: it was timed only together with others. A profile of `WorkOfAFault` shows nothing in the planning of sets: its 110 s are spread over 200 simulated nodes, with 12% in the views' own functions. A small view can still add a third to a set's length, and states or classes to it. A set that is already planned stays until a new view replaces it.
- **Test.** `test_a_small_long_view_makes_no_large_one_keep_its_panes_as_long`, whose case of 15 minutes was expected to fail before.
