# A restore brought back a key that was erased during its table's drop

- **Found by** a model, reading the code.
- **How it showed.** `DROP TABLE a, b` waited 5 s for a partition of `b`. An `erase` in `a` succeeded meanwhile, and the catalog did not keep its receipt.
- **Cause.** The node that proposed a drop collected the receipts first, and nothing stopped erasures until the commit.
- **Fix.** The catalog's leader collects them, and `erase` succeeds only once that leader has confirmed that no drop can have missed it. See [the decision](../receipts-outlive-tables.md).
- **Cost.** One round trip to the catalog for each call, which now needs its majority.
- **Test.** UnansweredReceipts.AnErasureFailsIfADropMayHaveMissedIt.
