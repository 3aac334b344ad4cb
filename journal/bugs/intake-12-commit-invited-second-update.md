# `COMMIT` gave `40001` after an `UPDATE` of records

- **Found by** a model, testing 0.5.0.
- **How it showed.** The retry made a reading of 5 into 500.
- **Cause.** The mark was forgotten at each statement of a block.
- **Fix.** It lasts as long as the transaction. See [truthful errors](../truthful-errors.md).
- **Cost.** A later statement of that block gets `40003` for `57P03`, though it alone could be repeated.
- **Test.** `test_a_client_that_does_as_errors_say_runs_a_write_once` and `test_a_failed_commit_that_moved_records_away_invites_no_retry`, seen to fail on 0.5.0.
