# A restore brought back a key that was erased during its table's drop

- **Found by** a model, reading the code.
- **How it showed.** `DROP TABLE a, b` waited 5 s for a partition of `b`. An `erase` in `a` succeeded meanwhile, and the catalog did not keep its receipt.
- **Cause.** The node that proposed a drop collected the receipts first, and nothing stopped erasures until the commit.
- **Fix.** The catalog's leader collects them, and `erase` succeeds only once that leader has confirmed that no drop can have missed it. See [the decision](../receipts-outlive-tables.md).
- **Cost.** One round trip to the catalog for each call, which now needs its majority.
- **Before finalizing** `erase` asks too, and any leader of this release answers. Under a leader of 0.5.1 it can only check that the table is still there. Refusing every erasure meanwhile would stop them for as long as that node is not upgraded.
- **Tests.** UnansweredReceipts.AnErasureFailsIfADropMayHaveMissedIt, and `test_an_erasure_that_meets_a_drop_fails_or_is_restored`, which is a known issue under the old leader.
- **Since then** an erasure under a leader of 0.5.1 fails with `57P03` before it erases anything, and that test passes. See [the decision](../nothing-on-a-guess.md#before-finalizing).
