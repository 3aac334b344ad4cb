# One local time in a repeated hour that is yet to come stopped a live pipe

- **Found by** a model, testing the fixes.
- **How it showed.** In January, one row said `2036-10-26 02:30:00` in Berlin. None of the 180 behind it was saved, nothing was printed, and the feed held the watermark past its `feed_timeout`. 0.5.0 does the same.
- **Cause.** Only a row after the hour ended the wait. That had been mended for Kafka alone.
- **Fix.** In a live pipe, a row from well before the hour ends the wait too, if the clocks go back over two hours from now.
  Kafka's rule, to end it at once, would refuse a schedule for that night that is piped in order. Without the clock, a meter's backlog would cut the real night in two.
- **Cost.** The rule goes by the clock of the machine that runs the command. The wait still lasts until the pipe's next row.
- **Test.** `tests/ingest/test_live_pipes.py`, seen to fail without the fix.
- **Since then.** [The pass must be stated](../stated-passes.md), so nothing waits for that hour. That replaced this fix and its tests.
