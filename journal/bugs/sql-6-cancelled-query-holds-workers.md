# A query that had timed out kept every worker

- **Found by** a model tester of SQL.
- **How it showed.** After a slow `LIKE` had timed out, no node answered a query for minutes, and a new view's final did not come.
- **Cause.** A job was at least 32 steps of 8,192 rows, however long they took, and nothing looked for a cancel.
- **Fix.** Cancelling a task interrupts its job where that next notes its work. A job ends after the step in which it passes 20 ms of processor time.
  One that passes 200 ms leaves its place in the pool to a new thread, so a slow query that nobody cancels holds up no other work either.
- **Cost.** Up to one more thread for each 32 MiB of `--memory` in each pool, while such jobs run. Beyond that they do keep their places.
- **Test.** `test_a_timeout_stops_the_work_on_every_node`, `test_slow_queries_leave_workers_to_finals_and_other_queries`.
