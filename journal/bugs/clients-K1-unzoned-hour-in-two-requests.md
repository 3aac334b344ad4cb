# With no zone, the repeated hour passes as duplicates across requests

**Found by** a model's review of the code, and repeated by a model tester of the clients. **It is open.**

**How it shows.** A meter's two readings at 02:30, with equal values and no zone, come in two requests. Both get 200, and one is stored. With different values the second is a conflict, and the reply names the option.

**Why no fix is possible.** The second request has the same bytes as a resend of the first by a sender in UTC whose reply was lost, and the cluster has the same state in both cases. So it must treat them alike:

| treatment | what it breaks |
|---|---|
| Store it an hour later | The resend is counted twice |
| Refuse it, or set it aside | A resend is no longer always safe, and a sender that retries never succeeds |
| Refuse it only if it has no zone, is in such an hour and is not marked as a resend | A sender in UTC cannot retry that night, nor ever run a failed load of that month again |
| Refuse times without a zone in those hours | Every sender in UTC that writes no offset stops, on several nights a year |

The time of arrival does not tell either, since both come late after an outage. Only the sender knows, and says it with a zone or an offset.

**Test.** `test_without_a_zone_the_repeated_hour_is_no_duplicate_across_requests`, which is expected to fail.

It was settled later: see [stated zones](../stated-zones.md).
