# A span of time was read as an offset

**Found by** a model tester of the clients.

**How it showed.** `10:00 - 10:15` was stored at 20:15 UTC.

**Cause.** PostgreSQL's rules take the second time for an offset.

**Fix.** Outside `COPY`, a timestamp is invalid if a space follows the dash, or if both sides are spelt alike and the second is no zone's offset or is within
the next hour. With a `T` the last does not apply.

**Cost.** `04:00-05:00` as a time in New York needs a `T` or seconds.

**Tests.** `Conventions.ASpanOfTimeIsNoOffset`.
