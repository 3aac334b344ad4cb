# A stored view that names another database stopped working

- **Found by** a model tester of the operator's tools.
- **How it showed.** A plain view that 0.3.0 had made over `grid.public.t` gave 0A000 after the upgrade.
- **Cause.** A view's text is bound anew for each reader, and the new refusal of other databases applied there too.
- **Fix.** The name of the database is not looked at inside a stored view. `CREATE VIEW` still refuses it.
- **Cost.** None.
- **Test.** `DefinitionTest.AViewThatAnOlderReleaseStoredMayNameAnotherDatabase`.
