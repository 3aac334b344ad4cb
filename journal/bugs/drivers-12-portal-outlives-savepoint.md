# A driver's cursor outlived ROLLBACK TO and an error

- **Found by** a model tester of the drivers.
- **How it showed.** asyncpg's cursor went on giving rows that had been undone.
- **Cause.** The session knew only the cursors of `DECLARE`. Portals were cleared when a block ended, and resumed without a look at it.
- **Fix.** The session numbers portals with its cursors, and closes both alike. Bind and Execute are refused in an aborted block. A named portal in a
  block is planned at Bind, so it sees reference tables as of then.
- **Cost.** None.
- **Test.** `tests/sql/test_protocol.py`: a rollback closes the portals made since, and the two exchanges after it.
