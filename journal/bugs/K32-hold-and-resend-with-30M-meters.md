# A hold or a resend with 30M meters gave finals of 19 s (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** Once each, on a shared disk. Live feeds waited 12 s.
- **Cause.** Unknown. At a size that fits one core, finals come within 4.0 s.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None. [With a disk to themselves](../late-finals-run-again.md), the hold keeps its limit and the resend takes 6.2 s.
