# A change of zone while a Kafka partition is read again saves the rest twice

- **Found by** a model, testing the fixes.
- **How it showed.** The group had lost its offsets, and the zone was changed when 5 of 20 messages had been read again. The table then had 35 records. 0.5.0 does the same.
- **Cause.** `end_passes` ends the open pass at the committed offset, which in a replay is short of what its rule has read.
- **Fix.** A pass is [never shortened](../kafka-rules.md#where-a-pass-ended-in-051) by the group's offset.
- **Test.** test_a_change_during_a_replay_saves_no_message_twice.
