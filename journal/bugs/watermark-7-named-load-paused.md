# idle_advance passed a named load whose node paused

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** After a pause of 7 s the rest of a COPY was late.
- **Cause.** A named hold began anew at each write, so it never counted as long.
- **Fix.** It goes by the age that the sender reports.
- **Cost.** None.
- **Test.** TimekeeperTest.IdleAdvanceWaitsForALongNamedRequestWhoseNodePauses.
