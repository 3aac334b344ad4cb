# A span of time was read as an offset

**Found by** a model tester of the clients.

**How it showed.** `10:00 - 10:15` was stored at 20:15 UTC.

**Cause.** PostgreSQL's rules take the second time for an offset.

**Fix.** Outside `COPY`, a timestamp is invalid if a space follows the dash, or if both sides are spelt alike and the second is no zone's offset or is later
in the day. With a zone, the last becomes: is not that zone's offset, which catches `22:00-06:00` too. With a `T` neither applies. A first fix looked only an hour ahead, and let `08:00-10:00` through.

**Cost.** `04:00-05:00` as a time in New York needs a `T`, seconds or the zone. With no zone, a span over midnight that ends between 01:00 and 12:00 is still an offset.

**Tests.** `Conventions.ASpanOfTimeIsNoOffset`.
