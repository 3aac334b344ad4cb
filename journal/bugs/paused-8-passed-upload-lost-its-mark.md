# Finals did not name a stalled upload's feed once that had been silent or closed

- **Found by** a model tester of the fix of [drivers-60](drivers-60-stalled-upload-held-its-feed.md), which brought it. No release has it.
- **How it showed.** A feed went on without its stalled upload while another held the watermark. It then timed out and came back, or was closed. Four finals had 1 row of 101, and empty `missing_feeds`.
- **Cause.** Opening or closing a feed ended all its absences, also the one that stands for the stalled request.
- **Fix.** That one stays. At first it did not if the feed was closed already, which was [last-4](last-4-second-close-erased-a-mark.md).
- **Cost.** `close_feed` does not take the name out of those finals.
- **Test.** `test_finals_name_a_stalled_request_though_its_feed_has_been_away`, seen to fail in both cases.
