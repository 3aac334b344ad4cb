# A backup left no audit row

**Found by** a model, testing 0.5.0.

**How it showed.** The log had only a login.

**Cause.** Only commands that change the catalog were audited.

**Fix.** Each node that hears the reports of a backup keeps a row for it, with its outcome.

**Cost.** A row for each node.

**Test.** `tests/access/test_whole_audit_log.py::test_a_backup_has_a_row`, which fails on 0.5.0.
