# Parallel loads took the reference tables past their limit

- **Found by** a model tester of SQL.
- **How it showed.** Ten COPYs of 29 MB all committed.
- **Cause.** As in bugs/review-3-reference-tables-past-limit.md.
- **Fix.** See there.
- **Cost.** See there.
- **Test.** DefinitionTest.TransactionsTogetherStayWithinTheLimitOfReferenceTables.
