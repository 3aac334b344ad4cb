# Lone UPDATEs failed with 40001

- **Found by** a model tester of SQL.
- **How it showed.** With 24 sessions, 35 of 720 did.
- **Cause.** There were 50 tries with no pause, which the same sessions could all lose.
- **Fix.** Tries are spread by a random pause, and go on for a minute as long as the catalog is changing.
- **Cost.** Contended statements wait up to 75 ms between tries.
- **Test.** CommitTest.LoneStatementsOutlastAnyNumberOfConflicts.
