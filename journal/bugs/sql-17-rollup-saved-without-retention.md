# A roll-up was saved without its retention

- **Found by** a model tester of SQL.
- **How it showed.** A block created a table and a roll-up, wrote, and never committed. The view stayed, with no retention, and lost its windows with the
  records.
- **Cause.** As in bugs/review-1-write-commits-half-a-transaction.md.
- **Fix.** See there.
- **Cost.** See there.
- **Test.** CommitTest.AWriteSavesANewTablesRollupsWhole.
