# An `INT96` time ignored the stated zone

- **Found by** a model tester that had not written the code.
- **How it showed.** Local times that pyarrow wrote with `flavor='spark'` were stored as UTC under `--zone Europe/Berlin`.
- **Cause.** Every `INT96` was an instant. Only the Arrow schema in the footer's notes says otherwise.
- **Fix.** That schema is read if the file has such a field. A damaged one fails the load. Spark's own files have none, and are instants as before.
- **Test.** `test_a_days_last_local_nanosecond_stays_in_that_day`, and `Parquet.AnArrowSchemaTellsLocalTimesAndDamageToItIsAnError`. The fuzzer of Parquet has a seed for it.
