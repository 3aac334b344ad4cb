# Whole finals name a feed for a `lateness` after its stalled upload has ended

- **Found by** a model tester of the fix of [drivers-60](drivers-60-stalled-upload-held-its-feed.md), which brought it.
- **How it showed.** With a `lateness` of an hour, an upload stalled, was passed, and ended with nothing late. The next hour's finals were whole, and all named the feed.
- **Cause.** The mark reaches to the median of the request that passed, or to the clock for `now`. Progress is a `lateness` behind those.
- **Fix.** The clock extends the mark where it raises the feed's progress, and as far. Subtracting `lateness` in the report could have been too short, since the clock takes its own
  median later, over a second's requests, and by the `lateness` of then. So any median that includes a request which passed is marked. The mark was also left out while the feed was
  named for another reason, such as a `seal`, which could end sooner. It is now made then too.
- **Cost.** The mark may cover up to a second more of the feed's requests.
- **Test.** `test_finals_do_not_name_a_stalled_request_that_ended_in_time` and `PassingAStalledRequest`, which were seen to fail first.
