# Cursors kept an administrator's sight

**Found by** a model, testing 0.5.0.

**How it showed.** After `REVOKE admin` they gave the audit log, and later statements of other users.

**Cause.** A system table noted no right to check again.

**Fix.** A query of one ends when its user loses any `SELECT` or `admin`.

**Cost.** A node that is cut off goes by its own copy of the rights for these.

**Test.** `tests/access/test_leaks.py::test_cursors_on_system_tables_end_with_admin`, which fails on 0.5.0.
