# A batch that failed part way moved the watermark

- **Found by** a model tester of the clients and connectors.
- **How it showed.** An `executemany` failed at row 3,001, by a bad row or a killed node. Sent again, its other 6,600 rows were late, and the first hour was final with 128 of 400.
- **Cause.** Each statement reported its progress, and only the transaction's hold kept the watermark back. A failure let go of that.
- **Fix.** A transaction keeps its progress, and reports it when it commits. An error, a rollback or a lost connection discards it. So that no sender stops the watermark for good, it is also reported before a `CALL`,
  at a client's goodbye, once the hold has timed out, and when a statement fails because rows were set aside, which a live feed may have in each batch. The report opens no feed, or a commit would undo `close_feed`.
- **Cost.** A commit asks the table's clock once more. Records that are followed by an error or a rollback close no window until more come.
- **Test.** `test_a_batch_that_fails_part_way_can_be_sent_again`, which was seen to fail, and `test_a_transaction_that_cannot_wait_for_its_commit_moves_its_feed`.
