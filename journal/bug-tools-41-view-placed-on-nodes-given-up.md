# A first view or a roll-up that is made soon after `recover` never runs (open)

- **Found by** a model tester of the operator's tools.
- **How it showed.** The statement succeeded, but no final came, also after new nodes had joined. Reads gave `57P03`, and with a roll-up so did backups. `status` named the groups, and a
  second `recover --accept-loss` mended it.
- **Cause.** A table's shards and a roll-up's saved windows copy their replicas from its partitions. The catalog is not told whom `recover` gave up, so those lists still name them. The
  new group has one founder of three, elects no leader, and so cannot be moved.
- **Fix.** Not tried. The catalog would have to record who was given up and found such groups without them, which changes how stored changes are replayed (`add_first_shards`). Letting the
  survivor go on by itself is not safe, since it cannot tell nodes that were given up from a majority behind a cut.
- **Cost.** None.
- **Test.** test_a_first_view_runs_while_the_nodes_that_were_given_up_are_still_placed is expected to fail. It also checks that the second `recover` mends it.
