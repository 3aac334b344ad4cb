# Two checks of rights could be got round

- **Found by** a model tester of access.
- **How it showed.** A user with only a plain view made a materialized one on its table. A demoted administrator went on in a transaction that had granted her
  the right.
- **Cause.** A plain view was inlined before the materialized view's shape was checked. Rights were judged by the transaction's draft.
- **Fix.** A materialized view over a plain one is refused, as the manual said. A draft keeps the rights that its changes relied on, and the catalog checks
  them against the committed state at each statement and where the commit is applied.
- **Cost.** Fields of Together in layout 3.
- **Test.** RevocationTest.APlainViewIsNoWayToAMaterializedOne and ATransactionNeedsTheRightsThatItUsedUntilItCommits.
