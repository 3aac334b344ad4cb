# `time_bucket` went back to an earlier bucket in the repeated hour (utility-6 and analyst-5)

- **Found by** a model tester that had not written the code.
- **How it showed.** With hours from half past in Berlin, one bucket had 90 minutes in two pieces, and the next had 30.
- **Cause.** It knew only the bucket's local start, and not that a later edge had passed. `TUMBLE` had its own, right calendar.
- **Fix.** That calendar moved to `expr/edges.h`, and both use it. `time_bucket` asks it only within a day of a change of the clocks, since elsewhere the local start says all.
- **Test.** `test_time_bucket_has_the_edges_of_tumble` compares 50 kinds of bucket on each of six nights.
