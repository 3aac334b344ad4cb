# A transaction that goes on after an error moves progress at its commit (open)

- **Found by** a model tester of the fix of [later-2](later-2-undone-failure-dropped-progress.md). 0.3.0 has it too.
- **How it showed.** `psql -1 -f`, without `ON_ERROR_STOP`, went on past a bad `INSERT` and committed. In the mended file that statement's rows were `late`, and it said so.
- **Cause.** An error drops the progress of the statements before it. Those behind it count.
- **No fix exists.** Take a job that runs that command every minute, on files that each have a bad row which nobody mends. The node sees the same bytes as from a load that will be sent again.
  If those statements moved no progress, that job's table would never get a final. Rows that are `late` are kept and reported, and `CALL restate` moves them in.
- **Cost.** None.
- **Test.** `test_a_load_that_commits_in_spite_of_an_error_can_be_sent_again` is expected to fail.
