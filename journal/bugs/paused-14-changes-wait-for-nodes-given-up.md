# After `recover --accept-loss`, some changes wait for the nodes that were given up

- **Found by** a model tester of the fixes of [core-46](core-46-clock-keeps-old-options.md) and [core-40](core-40-repeated-drop-does-not-wait.md), which brought it.
- **How it showed.** A change of `lateness` took 8 s and ended in `57P03`, though it was made and the clock ran. Its repeat succeeded. `DROP TABLE` ended so as before, and now its repeat with `IF EXISTS` did too.
- **Cause.** `await_hearing` counts every node on which the catalog places the group, also one that was given up.
- **Fix.** `recover` now records in the catalog whom it gives up. A group is done once only such nodes have yet to hear. They are not simply counted as having heard, since a lone survivor
  that has not heard could still commit.
- **Cost.** Two nodes that were given up and in fact run behind a cut are not waited for. Their side of the split is lost in any case.
- **Test.** `test_a_change_of_lateness_does_not_wait_for_nodes_that_were_given_up` and `test_a_drop_does_not_wait_for_nodes_that_were_given_up`, which failed before.
