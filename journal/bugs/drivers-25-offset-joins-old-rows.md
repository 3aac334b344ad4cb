# `subscribe()` under `OFFSET` or `LIMIT` was joined with old rows

- **Found by** a model tester of the clients.
- **How it showed.** Three windows had the prices 1, 1 and 1 where the table said 1, 2 and 3.
- **Cause.** Any `Limit` was taken for the end of the subscription, also a mere offset, and what followed read reference tables once.
- **Fix.** Steps behind a `Limit` follow the tables too, up to the first that needs all its input or reads records. An offset is no end, so aggregating behind
  one is refused, where it waited for ever.
- **Cost.** None.
- **Test.** `FollowingTest.AJoinBehindALimitOrOffsetHasTheRowsOfEachWindowsMoment`, written with the fix. The failure was seen on real processes.
