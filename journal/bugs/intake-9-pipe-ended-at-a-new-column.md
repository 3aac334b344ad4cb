# A live pipe ended at the field of a new column

- **Found by** a model, testing 0.5.0
- **How it showed.** After `ADD COLUMN`, `millrace feed` exited at the first row with that field, and said that it was no column. The rows that it had read were stored nowhere.
- **Cause.** It took the table's columns once. The way out for other senders, to send the input again, is closed to a pipe.
- **Fix.** The reader stops before a record with an undeclared field, the command asks the catalog, and the reader goes on with the new columns. It keeps what it knows of the repeated hour.
  Under an open column it asks only at a new name. A value that was read before the column was known, and does not fit it, stays in the open column, as in a row that was stored earlier.
- **Rejected.** Parsing the refused lines with a second reader would have changed the order of rows, which places the repeated hour.
- **Mended again.** The first fix asked one node, so one pipe in three still ended while a node was cut off from its peers. It now asks a partition's three replicas, and waits for two: `tests/ingest/test_live_pipes.py`.
  Waiting for all three put a pipe with many unknown fields 16 s behind in 32 s, beside a paused node.
- **Cost.** Three requests to the catalog for each piece of a live pipe that has rows with an unknown field.
- **Test.** `tests/ingest/test_altered_pipes.py`, which fails on 0.5.0, and `NewColumns` in `src/format/tests`.
