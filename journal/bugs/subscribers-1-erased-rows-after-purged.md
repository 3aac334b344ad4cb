# Subscribers were given erased rows after `purged`

- **Found by** a model, testing `VACUUM`.
- **How it showed.** After a `VACUUM`, a stalled SQL subscriber and a slow webhook each got a final with the erased key. So did a new subscriber whose cursor was amid an older restatement.
- **Cause.** `VACUUM` left the events that waited for subscribers. And a subscriber that resumed took the node's copy of the latest finals, unless a restatement that its cursor named had changed them.
- **Fix.** `VACUUM` waits for the subscribers that are behind, or ends them. One that resumes reads again whatever an erasure has changed. See [the decision](../purged-means-no-reader.md#subscribers).
- **Cost.** A stalled subscriber delays a `VACUUM` by 5 s, and a slow one by up to a minute.
- **Tests.** PurgedSubscribers, and test_a_publication_that_is_behind_sends_no_erased_row_after_a_vacuum.
