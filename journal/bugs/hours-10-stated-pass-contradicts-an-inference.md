# A later option that contradicted what 0.5.1 inferred saved a message in both passes

- **Found by** testing the fix for [hours-9](hours-9-inferred-night-under-other-keys.md).
- **How it showed.** 0.5.1 has placed both passes of a night from Kafka. The subscription later gets `repeated_hour = second`, and reads that night again. The first pass's messages were written into the second too. Most were set aside as conflicts, but one filled any gap that its meter had there.
- **Cause.** Nothing told a message that 0.5.1 placed from one that was set aside, for which that option is the remedy.
- **Fix.** Finalizing marks every stored rule as one that may have inferred, and so does the restore of an older backup. `repeated_hour` takes over no message of a marked rule. Such a message stays invalid until a transform gives its own offset.
- **Not chosen.** Marking offsets is exact, but only a reader knows them, and it would have to store them for each partition after finalizing. Never letting the option take over a message would cost new subscriptions their simplest remedy.
- **Cost.** A subscription from 0.5.1 needs a transform for the nights that it sets aside until its options first change.
- **What is believed.** A transform's offset counts as the message's own. One that gives both passes the same offset can still save a message twice.
- **Tests.** `test_a_night_that_0_5_1_inferred_gets_no_other_keys`, and `test_a_later_option_states_the_pass_of_what_this_release_set_aside` for the remedy. No test covers the mark of a restore.
