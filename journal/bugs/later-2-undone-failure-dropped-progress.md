# A failure that `ROLLBACK TO` undid still dropped the transaction's progress

- **Found by** a model tester of the fix of [drivers-59](drivers-59-failed-batch-moved-the-watermark.md), which brought it. No release has it.
- **How it showed.** A transaction inserted rows, had a read fail within a savepoint, and committed. No finals came until another write.
- **Cause.** Any failure dropped the progress, so that the load can be sent again. Nobody does that after a `COMMIT` that succeeds.
- **Fix.** The innermost savepoint keeps it, and `ROLLBACK TO` puts it back. That statement is refused if a record was saved since, which was wrongly thought to keep out [half-done loads](last-1-half-done-load-after-rollback-to.md).
- **Cost.** None.
- **Test.** `test_a_failure_that_is_undone_costs_no_progress`, seen to fail.
