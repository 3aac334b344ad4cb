# Two full nodes could not be drained

- **Found by** a model tester of the operator's tools.
- **How it showed.** With two of three nodes full and three empty ones added, no partition moved, and writes stayed refused.
- **Cause.** A change of members is an entry, and a full log took only the way to a term's first.
- **Fix.** An append names the leader's newest membership. A full follower that has all that is committed takes the way to that too.
- **Cost.** Eight bytes in each append. A full node can take its leader's uncommitted entries once for each step of a move.
- **Test.** test_two_full_nodes_can_be_drained.
