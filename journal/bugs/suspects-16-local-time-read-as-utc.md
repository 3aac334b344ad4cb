# A local time in another column was stored as UTC

- **Found by** a model tester that had not written the code.
- **How it showed.** With no zone stated, a file from Berlin had its event time refused, and the same text in another column stored two hours late.
- **Cause.** It was a choice, to follow PostgreSQL where no key depends on it.
- **Fix.** Every `timestamptz` column of a stream table needs a zone, in loads, `INSERT`, Kafka and the library. One function says so. It starts at `--finalize`, which lists the tables, since nodes of earlier releases would still take such rows.
- **Test.** `test_every_timestamp_column_needs_a_zone_and_no_condition_does`, which replaces a test of the old rule, and the test after it.
- **A check changed.** `RowsTest.AnEventTimeGoesByTheFeedsZoneAndThenByTheTables` took a local time in another column, by the old rule. It now expects the refusal.
