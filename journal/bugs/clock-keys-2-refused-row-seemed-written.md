# A NULL in an INSERT with now() in its key gave 40003

- **Found by** a model, testing the fixes.
- **How it showed.** `INSERT INTO t VALUES (NULL, now())` said that records may have been changed. 0.5.0 gives `23502`.
- **Cause.** Any failure of a write counts as perhaps made, and the check for NULLs was part of the write.
- **Fix.** The rows are checked before the write begins.
- **Cost.** Each batch's NULL flags are read twice.
- **Test.** test_a_row_that_was_never_sent_keeps_its_error, seen to fail without the fix.
