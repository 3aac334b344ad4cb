# Nothing could remove a row from a small dimension's audit trail

- **Found by** a model, judging the known issues of 0.5.1 again.
- **How it showed.** The manual said to use `DELETE`, which kept the row in `<table>_aside`. A dimension has no retention, and `erase` was refused.
- **Cause.** Erasure was built for stream tables, and reached only their colocated dimensions.
- **Fix.** `erase`, `VACUUM`, `millrace.erasures` and restores treat a small dimension as any table. See [the decision](../purged-means-no-reader.md#small-dimensions).
- **Cost.** Its `VACUUM` also compacts the roll-ups of the tables that join it.
- **Test.** `erasure/test_erased_dimensions.py`.
