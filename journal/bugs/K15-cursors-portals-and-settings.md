# Cursors, portals, now() and two settings differed from PostgreSQL's

- **Found by** a model's comparison of raw messages with PostgreSQL 15.
- **How it showed.** A held cursor outlasted a failed query string, and `DECLARE` needed no block. `now()` moved within a query string. The unnamed
  statement outlived a simple query, and a finished command's portal could run again. Cursors and portals could not stand for each other.
  `search_path` and `extra_float_digits` took any value and changed nothing.
- **Cause.** Only a block counted as a transaction, and the protocol kept its portals to itself.
- **Fix.** Every transaction has a start and an end, and the session can see the portals. Values of the two settings that would change an answer give
  0A000, as does `FETCH` on a portal that is not a `SELECT`'s. A cursor over `subscribe()` still needs no block: PostgreSQL has no such query, and
  subscribers rely on it.
- **Cost.** Programs that relied on any of these differences must change.
- **Test.** `tests/sql/test_protocol.py`, and the end of `tests/sql/streams/refusals.sql`.
