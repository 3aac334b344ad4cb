# A write inside a transaction committed half of it

- **Found by** a model's review of the code.
- **How it showed.** A transaction gave a view a retention, shortened the table's, and inserted. The insert committed the table's retention alone, and all 199
  finals were gone before COMMIT. A roll-up of a new table was committed without its retention.
- **Cause.** Before a write, the draft saved only the steps that named the table, and a new table's CreateView.
- **Fix.** A new table brings every step about its materialized views, their retentions included. Of an existing table, a shorter retention stays in the draft
  until COMMIT. Taking the views' steps along there too was considered, but would have let a write commit a shorter view retention, which deletes windows. A view
  of 0.3.0 that lost its retention looks the same as one that was RESET, so it is not mended but reported: in the log at each start, and as a warning on every
  read and on CREATE ... IF NOT EXISTS, until SET or RESET settles it.
- **Cost.** A step ResetRetention and a field of ViewDef, in layout 3. A view that 0.3.0 rightly RESET warns until it is RESET again.
- **Test.** CommitTest.AWriteSavesANewTablesRollupsWhole, AShorterRetentionWaitsForTheCommitThatMakesItSafe and
  ARollupThatWasSavedWithoutItsRetentionIsReported.
