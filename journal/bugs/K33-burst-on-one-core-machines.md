# A burst on machines of one core gave finals of 12.7 s (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** Writes went on at nearly full rate meanwhile. It repeats here, with 5.8 s.
- **Cause.** The nodes had no processor to spare, and a final's work grows with the windows that close together.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None, since it depends on a machine's speed.
