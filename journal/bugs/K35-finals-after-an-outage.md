# Finals took 5.5 s after an outage of feeds (a limit)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** Three nodes shared one core. It repeats here, with 8.5 s.
- **Cause.** The nodes had no processor to spare, and a final's work grows with the windows that close together.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None. It is a [stated limit](../too-many-views.md#what-cannot-be-on-time).
