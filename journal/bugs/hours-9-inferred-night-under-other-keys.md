# A night that 0.5.1 inferred is saved again under a later transform's keys

- **Found by** reading the change to [stated passes](../stated-passes.md), before its release.
- **How it shows.** 0.5.1 places a night's messages from Kafka by their order. After the upgrade the subscription gets a transform that makes other keys, and reads that night again. Each message of the repeated hour is then saved a second time.
- **Cause.** The messages' own rule now refuses them, so they were taken for ones that it had never saved.
- **Fix.** A rule may have saved whatever it could read if it knew the pass. A later rule takes such a message over only if it states a pass, and gives each record the key that it has in the first or in the second. Otherwise the message stays invalid.
  This is the test that partly invalid messages had already, so the separate judge for the repeated hour is gone.
- **Not chosen.** Marking the passes of 0.5.1, and handing none of their messages on, would leave no way to read again what was set aside before finalizing. Looking in the table cannot tell the two passes apart when readings are equal.
- **Cost.** A transform that makes other keys cannot recover that hour, also where 0.5.1 never ran. A stated pass that [contradicts the inference](hours-10-stated-pass-contradicts-an-inference.md) was still believed.
- **Test.** `test_a_night_that_0_5_1_inferred_gets_no_other_keys`.
