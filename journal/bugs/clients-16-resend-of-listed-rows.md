# Resending the rows that a 503 listed lost readings of the repeated hour

**Found by** a model tester of the clients.

**How it showed.** A night in local time was uploaded while some partitions had no majority. The resend of the listed rows got 200, and 33,000 second readings were taken for duplicates.

**Cause.** The reply listed rows as if each stood alone, though a row's time depends on the others of its series.

**Fix.** [Times are placed only on evidence](clients-12-repeated-line-in-the-hour.md), so a part can no longer be misread. But it could be refused, and then doing as the reply says would
not save it. So the reader marks batches that rest on other rows: placed times, a key that came twice with no zone, and a row whose width is wrong only beside the others. If a row of such a batch is unacknowledged,
the reply lists every row. A 429 would say the same, but senders that follow the list need no change this way.

**Cost.** A longer reply and resend, in that case alone.

**Test.** `test_sending_the_listed_rows_again_saves_every_reading` in `tests/ingest/test_parsing.py`, and `tests/ingest/test_retry_advice.py` for random bodies while some partitions have no majority.

**The tester's script** now gets 400 with `22007`, from 0.5.0 too. That is right by [the guide](../../docs/guide/loading.md#local-time): every meter's two lines for 02:00 are the same, so nothing tells them from repeated lines.
With another value in each hour it reaches its trigger and passes, on 0.5.0 and on 68153696. The 503 lists all 480,000 rows, and after the resend each is stored in its own hour.
