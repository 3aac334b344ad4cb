# A load of history that began before the first watermark held live finals

- **Found by** a model tester, and long listed as a known issue.
- **How it showed.** On a new table, live finals waited until the load had ended.
- **Cause.** Without a watermark no load counted as history. Passing it would have given short finals without a name.
- **Fix.** Loads that are passed are named now, so they can be judged by the first live feed. For an unnamed write that is any named feed. For a load of `millrace feed` it is one within a minute of the clock, since two loads side by side should wait for each other. See [the design](../writes-are-known-first.md).
- **Test.** `test_nor_does_one_that_began_before_the_live_feed` and the next in `tests/ingest/test_watermark_holds.py`.
