# A transaction that replaced a view and set its `restate_within` always got `40001`

- **Found by** a model tester who had not written the code. It took one session.
- **Cause.** The second step named the replacement by its draft id, which was not translated.
- **Fix.** From layout 9 it is. Until then the transaction gets `0A000`. Reading that step showed that it also undid another session's change of `revise_every`, so it now names the plan that it replaces.
- **Test.** `ValidityTest.ATransactionDoesNotConflictWithItself` and `AChangeOfOneOptionDoesNotUndoThatOfAnother`.
