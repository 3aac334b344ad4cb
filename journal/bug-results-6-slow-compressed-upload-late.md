# A slow compressed upload was taken for silent

**Found by** a model tester of the fixes.

**How it showed.** A gzip body arrived steadily for longer than `feed_timeout`, and most of its rows were `late`. Holding input for its checksum had caused it.

**Cause.** Only writes showed that a feed is alive.

**Fix.** While input comes and is held, for a checksum or for the repeated hour, the stream gives batches without rows, which are written as any other.

**Cost.** A request without a feed's name holds the watermark for at most `feed_timeout`, as before, but a compressed one now saves nothing meanwhile. So a long one needs a name.

**Tests.** `test_a_feed_is_not_silent_while_its_input_waits_for_a_checksum`.
