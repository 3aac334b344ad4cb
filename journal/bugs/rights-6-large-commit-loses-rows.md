# A large commit lost its first audit rows

**Found by** a model, testing 0.5.0.

**How it showed.** A transaction with 1,200 grants hid a new superuser, on a healthy cluster.

**Cause.** All rows are written in one turn of the loop, and memory was cut to 1 MiB before a disk was asked.

**Fix.** Rows stay in memory until disks have them, or their section would drop them anyway. At most eight segments go to a disk at once, so that it does not refuse them as too many.

**Cost.** While no disk works, a section can take 16 MiB of memory.

**Test.** `tests/access/test_whole_audit_log.py::test_a_large_commit_has_all_its_rows`, which fails on 0.5.0.
