# A restore dropped rows that a dimension took after an erasure

- **Found by** a model, testing the first fixes of erasure.
- **How it showed.** 0.5.0 erased a key, and a dimension that was created later saved an early row of it. After the upgrade an `UPDATE` of that row never returned, and a restore lacked it.
- **Cause.** The fix of [erase-6](erase-6-later-dimension.md) applied the table's earlier receipts to a dimension whose rows they had never erased.
- **Fix.** A leader inherits no receipt of a key with a stored row that it covers. A restore applies only those that came after the dimension was attached.
- **Cost.** A dimension that inherits receipts reads its keys once in each term.
- **Test.** test_a_dimension_keeps_the_rows_that_it_took_after_an_erasure.
