# One local time in a repeated hour that is yet to come stops a live Kafka partition

- **Found by** a model, testing the fixes.
- **How it showed.** In January, one message said `2027-10-31 02:30:00` in Berlin. None of the 50 behind it was saved, the watermark stood, and the reader was `running` without an error. 0.5.0 sets it aside and goes on.
- **Cause.** The message begins a run, which holds all later records until one lies after that hour, or the partition has been quiet for five seconds.
- **Fix.** A run ends at once if the change of the clocks that it waits for is over two hours ahead.
- **Cost.** Local times of a future night may be invalid even if they come in order.
- **Test.** test_a_time_in_a_repeated_hour_to_come_holds_up_nothing.
- **Since then.** [The pass must be stated](../stated-passes.md), so nothing waits for that hour. That replaced this fix and its tests.
