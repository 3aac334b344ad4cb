# An erased invalid row that is sent again is set aside again

- **Found by** a model, while it mended leads-8.
- **How it showed.** After `erase`, a replay of the same invalid row put its text back into the aside table. Another `erase` removes it.
- **Cause.** The row goes to any partition, and only the key's own partition has its receipt. That is a hash, which cannot be searched for in a text.
- **Fix.** Each erased text leaves a receipt with 62 bits of its keyed SHA-256, in place of its time of arrival. Invalid rows were already routed by their text, so the same partition meets it again, and answers `erased`.
  The receipts are logged before the rows are hidden, so a replay during the call cannot slip between.
  Routing by key was rejected, since a bad key or time is a common reason to be invalid. Dropping every row that mentions the key would lose the next customer's.
- **Cost.** One hash for each invalid row, in partitions that have erased any. It needs layout 7.
- **Test.** test_an_invalid_row_stays_out_when_it_is_sent_again.
