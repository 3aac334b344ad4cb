# Finals took up to 6.8 s after the loss of a zone (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** On 80 and 320 machines, with every majority intact.
- **Cause.** Unknown. A run of 24 nodes on three cores was too small and busy to tell.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None: it needs those machines.
