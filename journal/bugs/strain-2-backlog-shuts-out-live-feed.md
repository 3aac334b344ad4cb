# A throttled backlog shut a live feed out

- **Found by** a model tester of the throttle for [load-3](load-3-one-core-for-all-panes.md), which brought it in. No release had it.
- **How it showed.** Beside a load of history, requests of ten rows took up to 30 s.
- **Cause.** All of a table's feeds waited alike, until a large request's rows were paid for.
- **Fix.** The throttle was taken out.
- **Cost.** load-3 stays open.
- **Test.** None, since its code is gone.
