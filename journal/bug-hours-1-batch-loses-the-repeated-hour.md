# A driver's batch without a zone loses the repeated hour (open)

- **Found by** a model tester of the fixes
- **How it showed.** `executemany` reported 160 rows, and 120 were stored.
- **Cause.** `insert_batch` does not run the check that the fix of drivers-51 gave other inserts.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** test_a_drivers_batch_without_a_zone_does_not_lose_a_pass is expected to fail.
