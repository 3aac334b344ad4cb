# Acknowledgements took 76 s in a burst on 12 cores (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** At 15M records a second the rate swung from 1M to 18M, and the worst final took 7.4 s.
- **Cause.** Unknown; six nodes shared one disk. On one core the rate stays level, and finals do not fall further behind.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None, since it does not repeat.
