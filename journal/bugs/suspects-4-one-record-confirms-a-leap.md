# One record confirmed a leap of the clocks, and retention deleted all the others

- **Found by** a model, testing real nodes.
- **How it showed.** All clocks leapt three days ahead beside a feed of 1,000 records a second with the right time. After one `INSERT` with `now()`, none of 36,000 records was left under a retention of a day.
- **Cause.** The table's clock took the median of each report by itself, and then the greatest. A report of one record is its own median, and `now()` is the wrong clock itself.
- **Fix.** Records are heard in rounds of 40 s, and the least median of the last three counts. Writes whose keys come from the cluster's clock are left out, and `confirm_time` refuses `now()`. See [the decision](../nothing-on-a-guess.md).
- **Cost.** After an outage of over ten minutes, `progress=now`, `idle_advance` and retention lag for two minutes longer, unless somebody confirms the time. A table that is fed only by `now()` needs the operator.
- **Left.** The mark of `now()` is a field of layout 9, so before finalizing two minutes of such records still confirm a leap if they are most of the table's. So do records from senders whose own clocks are as wrong.
- **Test.** The `AfterALeap` tests, `test_retention_ignores_a_leap_until_it_is_confirmed` and `test_after_a_weekend_a_table_needs_nobody_unless_its_times_are_the_clusters_own`.
