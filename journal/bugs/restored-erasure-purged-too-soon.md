# A restored erasure was `purged` while the logs had its key

- **Found by** a model, testing the fixes.
- **How it showed.** After `erase`, `DROP TABLE` and a restore, the state was `purged` without any `VACUUM`, and every node's log had the rows.
- **Cause.** Restored receipts have position zero, and only the restored files were thought of.
- **Fix.** A partition that is restored with receipts from its cluster counts as unpurged, and asks for a `VACUUM` at once.
- **Cost.** One `VACUUM` after such a restore.
- **Test.** test_a_restored_dimension_loses_its_invalid_rows.
