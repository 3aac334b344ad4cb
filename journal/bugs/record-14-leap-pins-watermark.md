# A short leap of the clocks stopped finals for its whole length

- **Found by** a model, testing 0.5.0.
- **How it showed.** Two of three clocks were a day ahead for 3 s, under a feed with `progress=now`. The watermark stayed a day ahead, so no final came and nothing was saved or expired.
- **Cause.** `now` and `idle_advance` took the cluster's time as it was.
- **Fix.** They follow a leap of over ten minutes only as far as saved records do, or once it has lasted ten minutes in which no record contradicted it. The clock logs that time, so a new leader doubts the leap too. See [wrong clocks](../wrong-clocks.md).
- **Cost.** After clocks are rightly set forward, an idle table's finals can come ten minutes late.

## A leap that lasts, or comes with a reboot

- **How it showed.** After ten minutes without records, or at once if all machines had rebooted, the leap was believed.
- **Fix.** Only saved records or an operator [confirm the time](../wrong-clocks.md#wait-for-a-confirmation).
- **Cost.** After a long outage, idle tables wait for one of those.
- **Test.** `test_the_watermark_ignores_a_short_leap_that_spans_an_election`, `AfterALeap`, and the simulation's leaps.
