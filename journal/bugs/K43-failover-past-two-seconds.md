# A failover under heavy load took over 2 s (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** 2.01 s at 5M records a second. It repeats here, with 2.2 s.
- **Cause.** The nodes had no processor to spare.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None of its own, since it depends on a machine's speed.
