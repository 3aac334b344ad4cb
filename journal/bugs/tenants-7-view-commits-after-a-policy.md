# A user committed a materialized view after a policy had come to restrict her

- **Found by** a model tester who had not written the code. She created it in a transaction, and committed once row-level security was enabled. It showed her every hidden row. No release had it.
- **Cause.** The statement asked whether she was restricted. The commit asked only for her right to read.
- **Fix.** Applying a step that creates or replaces a materialized view asks that too, of its table and dimensions or of its source.
- **Test.** `ValidityTest.NoViewIsCommittedByAUserWhomAPolicyHasComeToRestrict`.
