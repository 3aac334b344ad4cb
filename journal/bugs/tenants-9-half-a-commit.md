# A `COMMIT` that ended in `57P03` undid its changes to temporary tables, and kept the others

- **Found by** a model tester who had not written the code. A row that was moved from a temporary table was afterwards in both. No release had it.
- **Cause.** The session kept its temporary tables' new state only if the commit gave no error.
- **Fix.** It keeps that state if the change is known to be made. If nobody knows, the session ends, since either state could be wrong.
- **Test.** `TemporaryCommitTest`.
