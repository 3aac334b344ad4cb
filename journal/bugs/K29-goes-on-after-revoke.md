# A running query and a COMMIT went on after REVOKE

- **Found by** a model's reading of the manual, which admitted it.
- **How it showed.** A transaction committed changes by a right that its user had lost.
- **Cause.** Rights were checked only when a statement was bound.
- **Fix.** See bugs/access-3-cursor-reads-after-revoke.md and bugs/access-8-rights-skipped.md. As in PostgreSQL, a SQL session outlasts a change of its password.
- **Cost.** See there.
- **Test.** RevocationTest.ATransactionNeedsTheRightsThatItUsedUntilItCommits.
