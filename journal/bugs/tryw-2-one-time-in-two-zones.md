# `INSERT ... SELECT` read one local time in two zones

- **Found by** a model, testing the fixes for 0.5.1.
- **How it showed.** An incremental load stored 20 of 24 rows, and one with `WHERE NOT EXISTS` 12.
- **Cause.** A stored time took the table's zone, and its twin in a condition the session's.
- **Fix.** Every use of a zone but for a stored local time must agree in both. See [a table's zone](../table-zone.md).
- **Cost.** Such statements need `SET TimeZone`.
- **Test.** `test_a_time_that_the_two_zones_give_differently_needs_a_stated_one`, seen to fail without the fix.
