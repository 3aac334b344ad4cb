# A repeated `DROP ... IF EXISTS` did not wait, so records were acknowledged into the dropped table

- **Found by** a model tester of the core.
- **How it showed.** Two nodes with a partition's majority were cut off. `DROP TABLE IF EXISTS` gave `57P03`, and returned at once when it was repeated. Those nodes went on
  saving into the old table after a new one had its name. Likewise they answered by a dropped view's query.
- **Cause.** A change waits only for the difference that it made, and the repeat makes none.
- **Fix.** Each node remembers the names of tables, materialized views and users that it has seen go, with the tables that were dropped or fenced in that step. A drop or rename that finds
  its name gone waits for those, and so does one that removes the name again, as `DROP ...; CREATE ...` does when it is repeated. Waiting for all nodes whenever a name is missing was
  rejected: with any two nodes down, every `DROP ... IF EXISTS` would fail.
  The first form had two faults, which a model tester of the fix found (paused-3). A drop that had succeeded was remembered by all other nodes, so naming it again there failed once two
  nodes were down. And `DROP USER` of a name that never was took 2 s while one was. Now the node that sees a removal through tells all the others, and only a remembered name waits.
- **Cost.** A message to each node for each removal. On one that has missed it, naming that object again within the hour gives `57P03` if its partitions have lost their majority since.
  If the nodes of an unfinished drop are gone for good, the repeat fails until they are removed.
- **What is left.** The memory is not stored. A node that has restarted since the drop, or that is first asked over an hour or 256 removals later, does not wait. Storing unfinished
  fences in the catalog would end that, and needs a new kind of change. A `CREATE` of the name does not wait for a drop that nobody repeated.
- **An attempt at the rest, not merged.** Each change that takes names away was recorded in the catalog's state, and a new kind of change forgot it once a statement, or else the catalog's
  leader, had seen it through. A `CREATE` of the name waited too. The stored archives of layout 5 lack that field, so it took a layout 6. The tests of this bug and of paused-11 passed,
  but the work was not finished in time for a change of format. A test that removes the dead nodes to free the name hung in `drain --remove`, with three replicas to move, for a cause that
  was not found. A drop also took two versions of the catalog, where `OthersSeeATransactionWholeOrNotAtAll` expects one. The archives, the simulation and `recover` were not run with it.
- **Test.** test_a_removal_that_is_repeated_waits_again, which failed before. test_a_drop_that_is_repeated_after_a_restart_waits_again is expected to fail.
- **Since.** It is mended, and its test passes: see [tombstones](../tombstones.md).
