# After an outage, the watermark stayed behind by its length

- **Found by** a model, testing the fixes.
- **How it showed.** A feed with `progress=now` sent readings that were 15 minutes old, to a table with a `lateness` of 20. After an outage of 14 minutes, the watermark stayed 14 minutes late. No release has it.
- **Cause.** Each record was of about the time before the outage, and so counted as proof that the clocks had leapt.
- **Fix.** Records prove that only of a leap that is longer than the lateness.
- **Test.** `CutoffTest.RecordsWithinTheLatenessDoNotKeepTheWatermarkBehindAfterAnOutage`.

## The wait of ten minutes

- **How it showed.** After an outage of over ten minutes, `idle_advance` and `progress=now` still waited ten minutes, or for as long as only old records came. 0.5.0 does not wait.
- **Cause.** A new leader went on from the last logged time, as if none had passed since. So every outage looked like a leap.
- **Fix.** The clock logs when its voters' machines booted, and a new leader adds their times since boot. See [wrong clocks](../wrong-clocks.md#an-outage-is-no-leap).
- **Cost.** 16 bytes in each node's report, and 48 in each entry of the clock. Its entry for each minute is gone. A leap that comes with a reboot of all voters is believed, as in 0.5.0.
- **Test.** `test_an_idle_watermark_catches_up_after_a_long_outage`, whose three cases were seen to fail, and two tests of `CutoffTest`.
  Its first version moved only the wall clocks, which is just what the test of a leap does, so no code could have passed both but by the size of the shift.
