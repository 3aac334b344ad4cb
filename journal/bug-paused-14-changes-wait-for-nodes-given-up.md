# After `recover --accept-loss`, some changes wait for the nodes that were given up

- **Found by** a model tester of the fixes of [core-46](bug-core-46-clock-keeps-old-options.md) and [core-40](bug-core-40-repeated-drop-does-not-wait.md), which brought it.
- **How it showed.** A change of `lateness` took 8 s and ended in `57P03`, though it was made and the clock ran. Its repeat succeeded. `DROP TABLE` ended so as before, and now its repeat with `IF EXISTS` did too.
- **Cause.** `await_hearing` counts every node on which the catalog places the group, also one that was given up.
- **Fix.** None was tried. The clock would have to log the change, which needs a new epoch. Undoing those fixes would bring back wrong finals and lost records.
- **Test.** `test_a_change_of_lateness_does_not_wait_for_nodes_that_were_given_up` is expected to fail.
