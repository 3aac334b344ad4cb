# A driver's batch without a zone lost the repeated hour

- **Found by** a model tester of the fixes.
- **How it showed.** `executemany` reported 160 rows, and 120 were stored.
- **Cause.** `insert_batch` did not run the check that the fix of drivers-51 gave other inserts. That check also knew only one statement, while a batch is written in parts, and pandas sends a frame as many statements.
- **Fix.** The keys that have come belong to the transaction, and all three ways of running an `INSERT` go by them. Any error forgets them, since the client may then send its rows again. Past 900,000 keys a sample is kept,
  as for files: the first alone could all be from before the hour. Keeping them for the connection would refuse a load that is run again. What comes in another transaction is K1, but for the parts of a JDBC batch: see drivers-53.
- **Cost.** Such a row cannot be sent twice in one transaction, unless an error came between. Up to 9 MiB of keys stay until the transaction ends.
- **Test.** `test_a_drivers_batch_without_a_zone_does_not_lose_a_pass` and `test_a_load_of_many_inserts_without_a_zone_does_not_lose_a_pass`, which were seen to fail, and
  `test_a_transaction_may_send_that_night_again_after_an_error`. It was also tried with pandas, asyncpg and JDBC. asyncpg gives a naive time a zone by itself, unless the parameter is a `timestamp`.
