# One small view of an hour made the finals of 335 others late

- **Found by** a tester of load.
- **How it showed.** Beside the benchmark's views, one with a window of 60 minutes for one district had their pane set suspended. Finals took 12 to 15 s.
- **Cause.** A set keeps all its views' groups and states for as long as its longest window, and windows of up to an hour shared one.
- **Fix.** In part. A window of over 15 minutes joins shorter ones only if one of them is at least half as long. Sharing still does not weigh memory, so
  15 minutes share with one, and an hour does so by way of 30 and 15. A set that is already planned stays until a new view replaces it.
- **Cost.** One more pane set for each such leap in a family's lengths.
- **Test.** `test_a_small_long_view_makes_no_large_one_keep_its_panes_as_long`, whose case of 15 minutes is expected to fail.
