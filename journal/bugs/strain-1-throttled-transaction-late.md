# A throttled transaction's later rows were late

- **Found by** a model tester of the throttle for [load-3](load-3-one-core-for-all-panes.md), which brought it in. No release had it.
- **How it showed.** Six `INSERT`s in one transaction took 47 s, with a `feed_timeout` of 10 s, and 100,000 of 150,000 rows were late.
- **Cause.** Throttled time was taken off the age of a statement's hold on the watermark, but not off that of its transaction's.
- **Fix.** The throttle was taken out.
- **Cost.** load-3 stays open.
- **Test.** None, since its code is gone.
