# Fast clocks on a minority of nodes deleted records early

- **Found by** a model tester of the core.
- **How it showed.** After a restart, retention went by two fast clocks of five.
- **Cause.** A new leader took the median of whichever clocks it heard first, and a small table heard only its own nodes.
- **Fix.** The clock knows how many nodes there are, and counts those unheard as possibly the right ones. It takes the earliest time that this allows, or the
  time that the nodes remember. With too few clocks and no memory, nothing goes by the time. Up to 32 nodes, all report to every table. In a larger cluster a
  table still hears only its own nodes, since a thousand followers for each small table would cost too much.
- **Cost.** Two small requests a second from each node for each table, also where it holds nothing. After a full restart with under half of the nodes,
  retention, progress=now and idle_advance wait.
- **Test.** test_fast_clocks_on_a_minority_change_nothing, and CensusTest.AFastMinorityThatIsHeardFirstCannotPutTheTimeAhead.
