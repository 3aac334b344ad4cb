# After `recover`, views kept windows that a lost restatement had changed

- **Found by** a model tester of the operator's tools.
- **How it showed.** The clock's survivor had missed a `CALL restate`. After the loss the table had 149 records in a window, a roll-up said 100 or 200 for good,
  and a subscriber kept 200.
- **Cause.** A loss restated the windows after the survivors' seal, and those of the restatements that the clock knew. One that it had lost lay before that seal.
- **Fix.** A clock that has lost state restates every window that has its records. The sound partitions could have told of such a restatement, but there may be none.
- **Cost.** After such a loss subscribers are sent all their windows as `restated`, and roll-ups save them again. See [elections-5](elections-5-recover-replays-history.md).
- **Test.** test_a_restatement_that_the_clock_has_lost_leaves_no_wrong_window, which failed before.
