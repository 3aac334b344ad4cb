# After a restore, a key's second late record won

- **Found by** a model tester who used the product as a customer would.
- **How it showed.** Of 20,000 keys sent late seven times, `CALL restate` saved the second version of each.
- **Cause.** A restore gives rows a new `aside_at` in the order in which they arrive. It sent a file's batches all at once, and the files are not in that order to
  begin with.
- **Fix.** Sending one batch at a time was not enough. The restore now reads a partition's files twice: once for the earliest `aside_at` of each, and then to send
  the rows sorted, holding those that a later file may precede. That also mends old backups.
- **Cost.** Rows set aside are read twice, and sent one batch at a time in each partition.
- **Test.** test_the_first_late_record_of_a_key_is_still_first_after_a_restore.
