# A cursor saw its own session's later writes

- **Found by** a model, testing the clients. 0.5.0 has it too.
- **How it showed.** `DECLARE`, `DELETE` and `FETCH` gave none of 400,000 records, where PostgreSQL gives all. A program that archives what it deletes would lose them.
- **Cause.** A query starts at its first `FETCH`, and each of its scans takes a snapshot only when it starts.
- **Fix.** Before a statement writes to a table, the session's cursors and portals that read it run to their ends, and keep their rows in memory or on disk.
- **Not chosen.** Starting the query at `DECLARE` is enough for a plain scan. But the branches of a `UNION`, a view's windows and a scan that is redone after a fault all start later.
- **Cost.** The first such write waits for the cursor's whole query, and fails with it, as when it has no room to spill.
- **Test.** `tests/sql/test_cursors_and_writes.py`.
