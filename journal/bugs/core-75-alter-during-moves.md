# A transaction that alters a table fails while its replicas move

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** 18 of 20 transactions ended in `40001` at `COMMIT` after a node was added.
- **Cause.** A move raises the table's version, which is all that tells whether another statement has altered it.
- **Fix.** None was tried. It needs a second version in the catalog.
- **Cost.** None.
- **Test.** `test_a_move_does_not_fail_a_transaction_that_alters_the_table`, an expected failure.
- **Since.** It is mended, and its test passes: see [tombstones](../tombstones.md).
