# A batch of exactly 255 rows can lose its progress

- **Found by** a model tester of the fix of [drivers-53](drivers-53-jdbc-batch-made-itself-late.md), which brought it.
- **How it showed.** Under auto-commit the batch was confirmed, but gave no finals if its client vanished within 5 s, or if its next `INSERT` had a bad value. With times that have no zone,
  in the repeated autumn hour, sending it again within 5 s was refused, since a key "comes twice".
- **Cause.** JDBC cuts a long batch into parts of that size, so the node takes such a batch for a part, and what follows for the rest of it.
- **Fix.** None. On the wire it is the same as a longer batch that fails in its second part, whose rows must not turn `late` when it is sent again.
- **Test.** `test_a_batch_of_255_counts_though_the_next_has_a_wrong_value` is expected to fail.
