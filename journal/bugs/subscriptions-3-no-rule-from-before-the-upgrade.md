# After a change of zone, a refresh saves twice what 0.5.0 had read from Kafka

- **Found by** a model, testing the fixes.
- **How it showed.** 0.5.0 set one message aside and saved nine. After the upgrade was finalized, a new zone and `REFRESH PUBLICATION` saved the nine under second keys. 0.5.0 does the same.
- **Cause.** `begin_pass` stretches a partition's first pass back to offset 0 only if it has had no invalid message, and so never where a refresh would read.
- **Fix.** Finalizing the upgrade [gives each partition a pass](../kafka-rules.md#where-a-pass-ended-in-051) from offset 0.
- **Test.** test_a_refresh_after_an_upgrade_and_a_change_saves_no_message_twice.
