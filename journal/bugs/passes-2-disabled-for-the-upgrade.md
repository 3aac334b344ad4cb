# A subscription that was disabled for the upgrade saved its last messages twice

- **Found by** a model, testing the fixes.
- **How it showed.** A subscription was disabled under 0.5.0 beside a busy topic. After `--finalize` it got a new zone, and 30 messages gave 40 records.
- **Cause.** The [pass](../kafka-rules.md) from the upgrade ended at the group's offset, but 0.5.0 does not commit its last two seconds.
- **Fix.** That exception is gone, so the pass ends where the log does. Since the backlog then goes by the old rule, `ALTER` refuses a new one until the subscription has been enabled, and names the other way: offsets that are set with Kafka's tools.
- **Not chosen.** The log's end alone would silently give the old rule all that came while it was disabled. A reader that stops wherever the offset is before the end would stop for every backlog.
  Looking in the table for the old rule's records could be exact, but needs an outcome for each message, and a write that was cut short leaves gaps.
- **Cost.** One more step for such a subscription. If it is dropped and created again without moving its offsets, its backlog goes by the old rule, as after a failover.
- **Test.** test_what_the_last_release_saved_but_did_not_commit_is_not_saved_twice, seen to fail without the fix.
