# A reader's views throttled all of a table's writes

- **Found by** a model tester of the throttle for [load-3](load-3-one-core-for-all-panes.md), which brought it in. No release had it.
- **How it showed.** With 400 views of a reader, a feed of 100,000 rows a second fell to a third of that.
- **Cause.** Each was too cheap to be set apart, and the shared scan counted whoever owned its views.
- **Fix.** The throttle was taken out.
- **Cost.** load-3 stays open.
- **Test.** None, since its code is gone.
