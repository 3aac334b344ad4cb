# The upgrade changed finals of approx_count_distinct over jsonb

- **Found by** a model tester of the operator's tools.
- **How it showed.** 49,496 became 48,439, and `verify` called the roll-up wrong.
- **Cause.** The fix of views-10 hashed jsonb by value in sketches, also for stored plans.
- **Fix.** Plans before format 3 count such values by their text, as they did. Replacing the view gives the new count.
- **Cost.** An old view still counts 2.5 and 2.50 as two.
- **Test.** `DefinitionTest.ARollupThatAnOlderReleaseStoredKeepsItsMeaningAndItsStatement`, which was written after the fix. The failure was seen on real
  processes.
