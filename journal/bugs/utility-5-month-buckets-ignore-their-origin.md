# `time_bucket` of months ignored its origin's day and hour

- **Found by** a model tester that had not written the code.
- **How it showed.** Bills from the 15th came out as calendar months.
- **Cause.** Only the origin's month was used, as in TimescaleDB.
- **Fix.** The rest of the origin becomes an offset, as `TUMBLE` has. A day that some months lack is refused. The offset is worked out as the call is bound, so a stored materialized view keeps the buckets that it has saved.
- **Test.** `tests/sql/streams/buckets.sql`, and `test_time_bucket_has_the_edges_of_tumble`.
