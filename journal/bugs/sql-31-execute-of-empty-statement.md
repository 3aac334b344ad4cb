# `EXECUTE` of an empty prepared statement ended the node

- **Found by** a model's random exchanges of protocol messages.
- **How it showed.** Parse of an empty text under a name, then `EXECUTE` of that name: SIGSEGV. Any user could send it.
- **Cause.** An empty statement has no tree. The protocol's own Execute looked for that, and SQL's did not.
- **Fix.** It gives the tag `EXECUTE`, as in PostgreSQL.
- **Cost.** None.
- **Test.** "an empty statement can be executed by name" in `tests/sql/test_protocol.py`, written with the fix. The crash was seen on real processes.
