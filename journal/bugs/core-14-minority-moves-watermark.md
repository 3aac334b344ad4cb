# Two wrong clocks of five moved the watermark a day ahead

- **Found by** a model tester of the core.
- **How it showed.** After a failover, a feed with progress=now made a day of records late.
- **Cause.** That of [core-1](core-1-fast-minority-deletes.md).
- **Fix.** The same. Progress and idle_advance ignore a time that may be ahead.
- **Cost.** The same.
- **Test.** TimekeeperTest.NothingGoesByATimeThatMayBeAhead, and test_fast_clocks_on_a_minority_change_nothing.
