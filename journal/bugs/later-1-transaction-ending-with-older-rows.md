# A transaction that ended with older rows gave no finals

- **Found by** a model tester of the fix of [drivers-59](drivers-59-failed-batch-moved-the-watermark.md), which brought it. No release has it.
- **How it showed.** A transaction inserted rows of 10:00, and 1.5 s later some of 00:00. The watermark stayed at 00:00 until another write came.
- **Cause.** The progress that waits for the commit kept only its latest second, whereas the table's clock keeps the greatest median of all seconds.
- **Fix.** Before a second's records are forgotten, they are kept if their median is the greatest so far.
- **Cost.** A median once a second.
- **Test.** `test_a_transaction_that_ends_with_older_rows_moves_its_feed`, seen to fail.
