# The watermark passed a stream in its first 250 ms, and then took it for history

- **Found by** a model tester, on the preview of 0.6.
- **How it showed.** An unnamed `COPY` sent live rows, and a feed's progress passed them within a quarter of a second. Six of 6 finals were short and named nobody, also those that closed seconds later.
- **Cause.** The clock was told nothing while a request gathered its input. It then compared the stream with the present watermark, and not with the one at its start.
- **Fix.** A `COPY`, and a request that expects `100 Continue`, are announced before the go-ahead. Any other HTTP request stops gathering as soon as its client keeps it waiting. A write is judged by the watermark at its start. See [the design](../writes-are-known-first.md).
- **Test.** `test_a_stream_holds_the_watermark_from_its_go_ahead` in `tests/ingest/test_running_writes.py`, and `LoadingHistory.AnUnnamedWriteIsJudgedByTheWatermarkAtItsStart`.
