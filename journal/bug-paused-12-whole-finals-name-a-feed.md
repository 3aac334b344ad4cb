# Whole finals name a feed for a `lateness` after its stalled upload has ended

- **Found by** a model tester of the fix of [drivers-60](bug-drivers-60-stalled-upload-held-its-feed.md), which brought it.
- **How it showed.** With a `lateness` of an hour, an upload stalled, was passed, and ended with nothing late. The next hour's finals were whole, and all named the feed.
- **Cause.** The mark reaches to the median of the request that passed, or to the clock for `now`. Progress is a `lateness` behind those.
- **Fix.** None was tried. The report has one time for stated progress and for medians, so the clock cannot tell from which to subtract. Too long a mark is the safe side.
- **Test.** `test_finals_do_not_name_a_stalled_request_that_ended_in_time` is expected to fail.
