# Acknowledgements on 80 machines slowed for a while (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** Their 99th percentile rose from 65 ms to 270, and fell again.
- **Cause.** Unknown. Lost packets are a guess.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None: it needs those machines.
