# An invalid row that expired before an erasure returns with a restore

- **Found by** a model, while it mended erase-7.
- **How it showed.** A backup had an invalid row of a key. The row expired, the key was erased, and a restore of the backup had the row.
- **Cause.** The erasure leaves a receipt only for the texts that it finds. The key's own receipt is a hash, which cannot be searched for in a text.
- **The fix of 0.5.1.** A restore parses the words of each invalid row as keys, and hashes them. It also reads numbers and texts as Avro and Protobuf write them. A key that has a later receipt is then judged as an erasure would judge it.
  Dropping all invalid rows that the erasure could not search would lose other customers'. Keeping the keys would keep what was to be erased.
- **What that left.** A key of several columns needs every combination of words, and only its hash is known. So the search must stop somewhere: at 65,536 keys for a row, and down to 256 if a partition has many such rows. That misses a key of three columns among over 40 numbers, and a text of over 128 bytes that has several words.
  A backup of 0.4.0 is not searched, and nor is any until the upgrade is finalized.
- **A regression.** A model tester erased a million keys, and the restore took nodes of 256 MiB to between 281 and 361, where they had needed 193. Each partition's request had the receipts of all.
  It now has at most 100,000, and the restore says if there are more. Having the nodes read the others' files would need no limit, but the cluster's own receipts are in no file.
- **Its cost.** Each partition with rows set aside or a colocated dimension gets up to 4.8 MB of receipts. 40,000 invalid rows of 30 words took a restore 1.3 s with a `bigint` key, 5.5 s with `text` and 22 s with `numeric`.
- **Fix.** The search is gone. After any later erasure, invalid rows [come back without their text](../restores-refuse-or-wait.md#invalid-rows).
- **Test.** test_a_restore_after_an_erasure_leaves_out_the_text_of_invalid_rows.
