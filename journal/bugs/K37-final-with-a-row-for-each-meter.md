# A final with a row for each of 30M meters took 12 to 15 s (a limit)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** It repeats here, with 5.3 s for 5M meters, while other views take 1.2 s.
- **Cause.** A final's work grows with its rows, which have no bound.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None. It is a [stated limit](../too-many-views.md#what-cannot-be-on-time).
