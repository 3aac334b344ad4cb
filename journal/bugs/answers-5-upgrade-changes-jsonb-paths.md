# The upgrade changed finals of views with `+1` in a jsonb path

- **Found by** a model reading the fixes.
- **How it showed.** `extra #>> '{+0}'` was NULL in a final of 0.3.0, and an element in the same final after the upgrade.
- **Cause.** The fix of sql-12 let an index start with a plus or a space, also in stored plans.
- **Fix.** Reading a plan before format 3 gives such paths, and computed ones, the operators `first #>` and `first #>>`. All changes to functions, casts and
  operators since 0.3.0 were then read for the same mistake, which found [sql-21](sql-21-upgrade-changes-ranks.md). The new limits on templates and searches
  apply to old views too: they give an error, never another number.
- **Cost.** The first rule stays in the program.
- **Test.** `DefinitionTest.AViewThatAnOlderReleaseStoredKeepsItsRulesForPathsUntilItIsReplaced`, written with the fix. The failure was seen on real processes.
