# Finals took up to 6.2 s at the start of a load on 80 machines (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** At 30M records a second, in the first 15 s.
- **Cause.** Unknown. A run of 24 nodes on three cores was too small and busy to tell.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None: it needs those machines.
