# The watermark passed a steady feed's running request

- **Found by** a model tester, on the preview of 0.6.
- **How it showed.** A feed began a long request on one node, and sent its next through another within 0.3 s. In 6 of 6 rounds the final had 40,000 of 40,500 records, and named nobody.
- **Cause.** A named request counted as announced if its feed had been opened within a second. A steady feed then reported it up to 375 ms later. A `COPY` was not announced before its client was told to begin either.
- **Fix.** A node announces every request before its first row or its go-ahead. A feed's own process announces its next requests in advance. See [the design](../writes-are-known-first.md).
- **Test.** `FeedTest.ARequestOfASteadyFeedIsWaitedForOnceItsFirstRowsAreSaved`, and `test_a_stream_holds_the_watermark_from_its_go_ahead` in `tests/ingest/test_running_writes.py`.
