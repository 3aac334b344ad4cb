# A query that named subscribe() outlasted a revocation

**Found by** a model's review of the code, while it made changes of policies end running queries.

**How it showed.** A query such as `WITH s AS (SELECT * FROM subscribe('v') LIMIT 1) TABLE t` went on giving the rows of `t` after `REVOKE`. A cursor was checked at each `FETCH`, and so did not.

**Cause.** A subscription checks its rights as its events come, so the query's own check was skipped. But this subscription has ended, or never runs.

**Fix.** A query that also reads a table or view checks after each batch.

**Test.** `RevocationTest.AQueryThatNamesASubscriptionIsCheckedToo`.
