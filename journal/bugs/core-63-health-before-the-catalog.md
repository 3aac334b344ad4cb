# `/health` was 200 before a rebooted node knew of the tables made while it was down

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** In a rolling reboot that went by `/health`, the next node was stopped at once, and a new table had no leader until that was back.
- **Cause.** It counted only the replicas that the node's old copy of the catalog named.
- **Fix.** A node that has not yet had its catalog confirmed tries that first, and the replicas that it then has all count. Giving 503 until the confirmation was weighed: a node
  that serves while the catalog has no majority would then never be ready.
- **Cost.** `/health` takes 2 s on a node that has not reached the catalog since its start.
- **Test.** `test_a_rolling_reboot_can_go_by_health_while_tables_are_made`, which failed in four runs of four before.
