# Damage to the audit log was never mended

**Found by** a model, testing 0.5.0.

**How it showed.** After a flipped bit on each node in turn, 50 rows were gone without an error.

**Cause.** The files were not scrubbed, and a read only shortened its copy.

**Fix.** They are scrubbed, and a copy that fails a read is fetched again.

**Cost.** At most 96 MiB more is read in each round of scrubbing.

**Test.** `tests/access/test_whole_audit_log.py::test_a_damaged_file_is_found_and_fetched_again`, which fails on 0.5.0.
