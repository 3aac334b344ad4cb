# A repeated `DROP USER` returns while the first try still waits out a lease

- **Found by** a model tester of the fixes of repeated drops.
- **How it showed.** With one node cut off, a client gave up on `DROP USER` after 0.2 s, and its repeat with `IF EXISTS` succeeded at once. For under 2 s the user could still log in on that node, but read no table.
- **Cause.** `ReplicatedService::change` forgets the removal before it outlasts the others' leases, and a name that is not remembered is not waited for.
- **Fix.** A user's removal is forgotten only once the leases are out, by the first try and by each repeat.
- **Cost.** None for a first try. A repeat takes up to 2 s while a node does not answer.
- **Test.** `test_a_repeated_drop_of_a_user_waits_as_long_as_the_first`, which failed before.
