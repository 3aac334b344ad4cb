# On a lone survivor, `DROP TABLE` and a change of lateness ended in `57P03`

- **Found by** a model tester of the fix of [tools-41](tools-41-view-placed-on-nodes-given-up.md). In 0.3.0 the `DROP` failed too.
- **How it showed.** After `recover --accept-loss` had given up two of three nodes, each waited 8 s and said "has no majority", though the change was made and the groups took writes.
- **Cause.** `await_hearing` counted the nodes that were given up. It is the same bug as [paused-14](paused-14-changes-wait-for-nodes-given-up.md).
- **Fix.** That of paused-14. With it the tester's script passes, for tables from before `recover` and from after.
- **Cost.** Nothing more.
- **Test.** `test_a_change_of_lateness_does_not_wait_for_nodes_that_were_given_up` and `test_a_drop_does_not_wait_for_nodes_that_were_given_up`.
