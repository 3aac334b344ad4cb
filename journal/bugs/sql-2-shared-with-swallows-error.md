# A shared WITH query swallowed its error

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** A `WITH` query that was mentioned in a subquery and failed on one value gave no error. The answer lacked the batch that had failed, or all
  rows.
- **Cause.** A subquery's error is put off until a row needs its value. The next mention then asked the shared stream for more, though a stream must only be
  destroyed after it has thrown.
- **Fix.** `SharedRows` gives up its stream for the time of each call, and keeps the exception. Every reader that comes to the end of the pages gets it. The
  other places that catch an error and go on were read: they destroy the stream, or run a fresh copy of the plan.
- **Cost.** None.
- **Test.** `tests/sql/standard/failures.sql`, whose outcomes are also checked against PostgreSQL.
