# Uploads to a wide table took small nodes past their memory

- **Found by** a model tester of the fixes.
- **How it showed.** Four uploads at once, each of 10,000 short lines, went to a table with 1,000 more columns that they left NULL. Nodes of 128 MiB peaked at 117 to 233 MiB if the rows were late,
  and at 102 to 146 if not. The fix of [tools-38](tools-38-restore-of-a-wide-table.md) neither brought nor cured it.
- **Cause.** A stream's share of memory bounded only its text. Short lines became batches of 200,000 cells, 3 MB, and each upload had eight in flight. The first guess was the leader, which lets in a request of any size.
- **Fix.** The reader counts a row's width beyond 256 bytes against the step's share of text, down to 16 rows.
- **Cost.** Smaller batches for wide tables, over HTTP, `COPY` and `millrace feed`. Kafka's reader still joins what it has fetched into one batch.
- **Test.** `test_uploads_to_a_wide_table`, seen to fail with 209 MiB.
