# A short leap of the clocks stopped finals for its whole length

- **Found by** a model, testing 0.5.0.
- **How it showed.** Two of three clocks were a day ahead for 3 s, under a feed with `progress=now`. The watermark stayed a day ahead, so no final came and nothing was saved or expired.
- **Cause.** `now` and `idle_advance` took the cluster's time as it was.
- **Fix.** They follow a leap of over ten minutes only as far as saved records do, or once it has lasted ten minutes. Retention's own time was rejected for this: an outage looks like a leap to it, and would delay finals.
  So a leap that lasts, or one that a new leader of the clock finds, still moves the watermark.
- **Cost.** After clocks are rightly set forward, an idle table's finals can come ten minutes late.
- **Test.** CutoffTest.TheWatermarkFollowsALeapOfTheClocksOnlyIfItLasts.
- **Open in 0.5.1.** `test_the_watermark_ignores_a_short_leap_that_spans_an_election` is expected to fail.
