# Fast clocks on a minority of nodes deleted records early

- **Found by** a model tester of the core.
- **How it showed.** After a restart, retention went by two fast clocks of five.
- **Cause.** A new leader took the median of whichever clocks it heard first, and a small table heard only its own nodes.
- **Fix.** The clock knows how many nodes there are, and counts those unheard as possibly the right ones. It takes the earliest time that this allows, or the
  time that the nodes remember. With too few clocks and no memory, nothing goes by the time. Up to 32 nodes, all report to every table. In a larger cluster a
  thousand followers for each small table would cost too much, so at first it still heard only its own nodes. Now one of the first three nodes reads every
  clock, and the leaders of tables' clocks fetch the readings, or read them themselves if none of the three answers. The catalog's leader hears every node
  anyway, but the time would then have needed the catalog's majority.
- **Cost.** Two small requests a second from each node for each table, also where it holds nothing. After a full restart with under half of the nodes,
  retention, progress=now and idle_advance wait. Above 32 nodes, the reader makes up to 100 calls a second, and a correction of most clocks takes up to
  20 s to reach a small table at 1,000 nodes.
- **Test.** test_fast_clocks_on_a_minority_change_nothing, and CensusTest.AFastMinorityThatIsHeardFirstCannotPutTheTimeAhead. Above 32 nodes,
  test_two_fast_clocks_in_a_large_cluster_change_nothing and test_fast_clocks_on_all_of_a_small_tables_nodes_delete_nothing, which both failed before.
