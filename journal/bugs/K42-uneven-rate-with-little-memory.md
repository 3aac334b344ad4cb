# With `--memory 300MiB` the rate is uneven (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** It swings from 0.3M to 1.1M a second, and the largest node reached 316 MiB.
- **Cause.** Writes stop until a flush ends.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None of its own, since it depends on a machine's speed.
