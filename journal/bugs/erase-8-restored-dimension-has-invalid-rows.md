# A restore brought back a dimension's erased invalid rows

- **Found by** a model, testing the fixes.
- **How it showed.** After a backup, `erase` and a restore, the aside table of a colocated dimension had the key and a name.
- **Cause.** A restore is given only the table's receipts, and those of the dimension's invalid rows were in the dimension's tree.
- **Fix.** The table logs the [receipts of texts](erase-7-invalid-row-sent-again.md) for its dimensions too, and a restore hashes the invalid rows of every tree.
  Rules without a key had NULL ones, which two comparisons order differently among `bigint` keys. They now have zeros.
- **Cost.** A restore that has such receipts reads the invalid rows twice.
- **Test.** test_a_restored_dimension_loses_its_invalid_rows.
