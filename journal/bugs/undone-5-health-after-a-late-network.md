# `/health` was 200 too early on a rebooted node whose network came late

- **Found by** a model tester of the fix of [core-63](core-63-health-before-the-catalog.md), which had left this.
- **How it showed.** With the links up 3 s after the process, a rolling reboot stopped a new table in two rounds of five.
- **Cause.** Once the catalog had been taken for down, `/health` did not try it again.
- **Fix.** It tries each time, until that has succeeded.
- **Cost.** As for core-63.
- **Test.** The tester's script, which needs cut links. `test_a_rolling_reboot_can_go_by_health_while_tables_are_made` covers the same call without them.
