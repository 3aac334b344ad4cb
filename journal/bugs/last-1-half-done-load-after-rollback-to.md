# A half-done load moved progress after `ROLLBACK TO`

- **Found by** a model tester of the fix of [later-2](later-2-undone-failure-dropped-progress.md), which brought it back. 0.3.0 has it too.
- **How it showed.** A load within a savepoint failed twice at a bad row, and its transaction committed. Of the mended file, 146 of 360 rows were `late`. So were 78 if the client rolled back to a savepoint and left.
- **Cause.** `ROLLBACK TO` put the progress back if nothing had been saved since, and duplicates are not saved. A goodbye then counted as a commit.
- **Fix.** `ROLLBACK TO` drops the progress if any write has ended since the savepoint. A goodbye moves none once a statement of the transaction has failed.
- **Cost.** The writes before such a savepoint move none either, until the next write.
- **Test.** `test_a_load_that_fails_twice_in_a_savepoint_can_be_sent_again` and `test_a_load_that_is_left_after_an_undone_failure_can_be_sent_again`, both seen to fail.
