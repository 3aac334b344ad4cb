# A later option that contradicts what 0.5.1 inferred saves a message in both passes

- **Found by** testing the fix for [hours-9](hours-9-inferred-night-under-other-keys.md).
- **How it shows.** 0.5.1 has placed both passes of a night from Kafka. The subscription later gets `repeated_hour = second`, and reads that night again. The first pass's messages are written into the second too. Most are set aside as conflicts, but one fills any gap that its meter had there.
- **Cause.** Nothing tells a message that 0.5.1 placed from one that was set aside, for which that option is the remedy.
- **Why it is open.** The option is false of such a producer, which sent both passes. Refusing it needs a mark on the offsets that 0.5.1 has read, also in its backups, and would end the remedy for them.
- **Way around.** Use a transform that adds each message's own offset.
- **Test.** `test_a_night_that_0_5_1_inferred_gets_no_other_keys`, as a known issue.
