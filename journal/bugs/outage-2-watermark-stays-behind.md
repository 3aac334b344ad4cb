# After an outage, the watermark stayed behind by its length

- **Found by** a model, testing the fixes.
- **How it showed.** A feed with `progress=now` sent readings that were 15 minutes old, to a table with a `lateness` of 20. After an outage of 14 minutes, the watermark stayed 14 minutes late. No release has it.
- **Cause.** Each record was of about the time before the outage, and so counted as proof that the clocks had leapt.
- **Fix.** Records prove that only of a leap that is longer than the lateness.
- **What remains.** Such a table still waits ten minutes, where 0.5.0 did not. Records that are older than the lateness, and about as old as the outage was long, still prolong the wait.
- **Test.** `CutoffTest.RecordsWithinTheLatenessDoNotKeepTheWatermarkBehindAfterAnOutage`.
- **Open.** The wait of ten minutes, which 0.5.0 does not have. `test_an_idle_watermark_catches_up_after_a_long_outage` is expected to fail.
