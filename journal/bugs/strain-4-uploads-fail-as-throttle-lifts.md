# Throttled uploads failed once the views were dropped

- **Found by** a model tester of the throttle for [load-3](load-3-one-core-for-all-panes.md), which brought it in. No release had it.
- **How it showed.** Over half of 40 uploads got 503.
- **Cause.** By the code, rows that had outlasted their patience had 3 s left when leaders stopped saying that they throttled.
- **Fix.** The throttle was taken out.
- **Cost.** load-3 stays open.
- **Test.** None, since its code is gone.
