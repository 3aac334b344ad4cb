# A slow compressed upload was taken for silent

**Found by** a model tester of the fixes.

**How it showed.** A gzip body arrived steadily for longer than `feed_timeout`, and most of its rows were `late`. Holding input for its checksum had caused it.

**Cause.** Only writes showed that a feed is alive.

**Fix.** While input comes and is held, for a checksum or for the repeated hour, the stream gives batches without rows, which are written as any other.
That left out unnamed uploads, whose hold ran out before they could save a row. Now each such batch begins the hold's timeout again, until the request has delivered rows at an age over `feed_timeout`.
Without that end, an endless body of small gzip members would stop finals for good.

**Cost.** Finals wait for as long as an unnamed compressed body keeps arriving, as they do for a named one.

**Tests.** `test_a_feed_is_not_silent_while_its_input_waits_for_a_checksum`, and `test_an_unnamed_upload_is_waited_for_until_it_can_deliver`, which failed before.
