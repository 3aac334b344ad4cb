# An invalid row that expired before an erasure returns with a restore (open)

- **Found by** a model, while it mended erase-7.
- **How it showed.** A backup had an invalid row of a key. The row expired, the key was erased, and a restore of the backup had the row.
- **Cause.** The erasure leaves a receipt only for the texts that it finds. The key's own receipt is a hash, which cannot be searched for in a text.
- **Fix.** None yet. A restore could parse each word of an invalid row as a key, and hash it. That needs every partition's receipts in each partition, all combinations of words for a key of several columns, and finds nothing in binary messages.
  Dropping all invalid rows that the erasure could not search would lose other customers'.
  [A patch](../patches/expired-invalid-rows.patch) does the first, also for Avro and Protobuf, and came too late to land. Its tests passed once, and it has had no lint, simulation or tester.
  It tries 256 to 65,536 keys for each row, so it misses a key of three columns among over 40 numbers. It does not search a backup of 0.4.0.
- **Test.** test_a_restore_lacks_an_invalid_row_that_had_expired_before_the_erasure, which is expected to fail.
