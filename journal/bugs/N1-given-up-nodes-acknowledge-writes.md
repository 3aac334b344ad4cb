# Nodes that were given up go on acknowledging writes

This is [outside the fault model](../outside-the-fault-model.md), and the promises say so. Its test, if any, asserts that behaviour.

- **Found by** a model, reading 0.5.0's manual.
- **How it shows.** Two of three nodes that `recover` gave up run where they cannot reach the survivor. They acknowledge a record, which the recovered cluster lacks.
- **Cause.** They are a majority of their groups, and learn of the recovery only from a survivor.
- **Fix.** None, so it is open. The recovery guide says how to rescue such records.
- **Test.** `test_they_acknowledge_nothing_while_the_survivor_is_out_of_reach` is expected to fail.
