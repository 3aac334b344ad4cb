# A node that was given up stops its replicas, even if it holds nothing saved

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
  Discarding what the returning replica does not know to be committed was then built. The test of this bug passed. But in its twin the node rejoined in silence too, deleting the
  last copy of a saved record: there the write was acknowledged with a follower whose disk then came back old, which leaves the same three disks. It was undone.
- **Cost.** None.
- **Test.** test_a_given_up_node_that_holds_nothing_acknowledged_rejoins_by_itself, which is expected to fail. Its twin is
  test_a_given_up_node_keeps_a_saved_record_that_its_disk_does_not_know_for_one.

This is the state of 0.4.0. [Incarnations](../incarnations.md) have since ended it.
