# A node that was given up stops its replicas, even if it holds nothing saved (open)

- **Found by** a model's review of the limits that the manual stated.
- **How it showed.** A leader logs a write that is never acknowledged, dies, and is given up. When it returns, its replica stops until `recover --accept-loss` is run
  again.
- **Cause.** It keeps every command that the group has gone on without.
- **Fix.** None that is safe. A replica's disk is the same whether or not its last entries were acknowledged: they are acknowledged once two logs have them, and
  nothing more is written first. Nor do the survivors know, since a loss is accepted just when their disks cannot vouch for the past. Logging each commit before its
  acknowledgement would tell a leader, for a second sync in every write, and would still not tell a follower. Stopping loses nothing, while discarding could lose the
  last copy of a saved record.
  Two more ways were weighed. Asking the survivors again once the node is back shows only that they lack the entry now, which an old disk would too. Moving the
  replica's files aside and rebuilding it would lose nothing and end the wait, but the manual promises that a replica with saved records that its leader lacks stops,
  and the two cases cannot be told apart.
- **Cost.** None.
- **Test.** test_a_given_up_node_that_holds_nothing_acknowledged_rejoins_by_itself, which is expected to fail.
