# The upgrade changed the finals of views with patterns

- **Found by** a model tester of the fixes.
- **How it showed.** A final had the keys 12, 17 and 25, and after the upgrade 1 and 2. A view with `[[:^digit:]]` stopped.
- **Cause.** The fix of sql-12 gave stored plans PostgreSQL's rules of greed too.
- **Fix.** Reading a plan before format 3 starts its patterns with `***1`, which selects the first rules. Plain views are bound from their text, and go by
  the new ones.
- **Cost.** The first rules stay in the program.
- **Test.** `DefinitionTest.AViewThatAnOlderReleaseStoredKeepsItsRulesForPatterns`, which was written with the fix. The failure was seen on real processes.
