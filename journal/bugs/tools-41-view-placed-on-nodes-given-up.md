# A table, first view or roll-up that was made soon after `recover` never ran

- **Found by** a model tester of the operator's tools. The model developer who fixed it found that a new table hung too.
- **How it showed.** The statement succeeded, but no final came, also after new nodes had joined. Reads gave `57P03`, and with a roll-up so did backups. `status` named the groups, and a
  second `recover --accept-loss` mended it.
- **Cause.** A table's shards and a roll-up's saved windows copy their replicas from its partitions, and a new table takes lost nodes if too few are active. The catalog was not told whom
  `recover` gave up. The new group had one founder of three, elected no leader, and so could not be moved.
- **Fix.** `recover` tells the catalog, which gives those nodes a reserved lineage until they announce their own again. A new group copies its founders' lineages, as before. If all but one
  have the reserved one, that one does what the second `recover` did, when it opens its replica. It must still have the lineage that the group names, and have seen no term and no floor.
  So the group cannot have begun: the others are not recognised, and elect nobody without it. New tables avoid such nodes where there are enough others.

  Founding the group on the survivor only was weighed and not built. If that disk were emptied later, its replica would be all the voters of its first membership, and would lead with no records.
- **Cost.** A new kind of change in the catalog's log, `GiveUpNodes`. Such a group has one disk until others join, as the recovered ones have. `recover` takes up to 15 s longer if the catalog
  cannot carry on.
- **What is left.** The second `recover` is still needed if the first could not tell the catalog, which it says, or was interrupted after resuming a catalog that was the only group to wait. So
  it is if the survivor stops during the new group's first election, or reboots before it.
- **Test.** test_a_first_view_runs_while_the_nodes_that_were_given_up_are_still_placed and test_a_table_and_roll_up_made_on_a_lone_survivor_run_and_regain_their_replicas, which both failed before.
