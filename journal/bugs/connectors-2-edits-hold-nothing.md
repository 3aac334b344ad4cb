# `UPDATE` and `DELETE` did not hold the watermark

- **Found by** a model tester, on the preview of 0.6.
- **How it showed.** After `BEGIN; DELETE`, a final had 0 of 22 readings and named nobody. Where lateness was limited, the `INSERT` that followed was refused. A final also had 12% of a running `UPDATE`.
- **Cause.** Only `INSERT` and `COPY` told the clock of themselves and their transactions. An upsert made its updates before it did.
- **Fix.** An edit is a write. It holds the times that its `WHERE` leaves while it reads, and then those of the records that it found. See [the design](../writes-are-known-first.md).
- **Test.** `test_a_transaction_that_begins_with_an_edit_holds_the_watermark` and `test_a_running_edit_holds_the_watermark` in `tests/ingest/test_running_writes.py`.
