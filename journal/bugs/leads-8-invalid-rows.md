# Invalid rows kept an erased customer

- **Found by** a model, testing 0.5.0.
- **How it showed.** The state was `purged`, and `aside_raw` still had the name and address.
- **Cause.** An invalid row has no key, and lies in any partition.
- **Fix.** Every partition searches their text, and erases the rows by their `aside_at`. Receipts carry those times to restores.
- **Cost.** Each call asks every partition, and reads its invalid rows. A short number can match another key's invalid row.
- **Test.** test_invalid_rows_that_mention_the_key_go_too, and the unit tests of `Mentions`.
