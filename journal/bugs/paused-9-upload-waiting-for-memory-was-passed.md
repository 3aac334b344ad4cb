# An upload that waited for the node's memory was taken for stalled

- **Found by** a model tester of the fix of [drivers-60](drivers-60-stalled-upload-held-its-feed.md), which brought it. No release has it.
- **How it showed.** With a `feed_timeout` of 3 s, a zstd upload waited for room for its window. The feed's next request passed it, and all its 500,000 rows were `late`.
- **Cause.** No write was under way during that wait, so it counted as the sender's silence.
- **Fix.** An upload's wait for room counts as a write, which also keeps its feed from timing out.
- **Cost.** Finals wait with it, for at most 30 s at a time.
- **What is left.** By the code, a `COPY` that waits for room for a very long record can still be passed, if `feed_timeout` is under 30 s. Its rows are then reported `late`, and finals name the feed.
- **Test.** `test_an_upload_that_waits_for_memory_is_not_taken_for_stalled`, seen to fail.
