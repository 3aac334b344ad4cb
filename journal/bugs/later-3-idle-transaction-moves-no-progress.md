# A transaction that stays open and idle moves no progress

- **Found by** a model tester of the fix of [drivers-59](drivers-59-failed-batch-moved-the-watermark.md), which brought it.
- **How it showed.** A client without auto-commit inserted rows, and neither committed nor closed. Finals used to come after `feed_timeout`, and now do not.
- **Cause.** Progress waits for the commit, and the transaction's age is looked at only when it writes.
- **Fix.** None was tried. It needs a timer in the session. Undoing the change would again make the rows of a repeated batch `late`, which is worse.
- **Test.** `test_a_transaction_that_stays_idle_moves_its_feed` is expected to fail.
