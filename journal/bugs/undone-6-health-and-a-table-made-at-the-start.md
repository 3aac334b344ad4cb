# `/health` ignored a table that was made just as a rebooted node started

- **Found by** a model tester of the fix of [core-63](core-63-health-before-the-catalog.md), which had left this.
- **How it showed.** A rolling reboot stopped such a table in two rounds of twelve.
- **Cause.** Until the node has announced its new lineage, new groups are founded with its old one, and their replicas did not count.
- **Fix.** `/health` first has the lineage announced, and every replica that the node has by then counts.
- **Cost.** As for core-63.
- **Test.** The tester's script, a race. `test_a_rolling_reboot_can_go_by_health_while_tables_are_made` covers the same call.
