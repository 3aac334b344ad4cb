# Finals fell minutes behind at 60M records a second on 80 machines (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** Under half of the load got through, with most cores idle and 3 GB a node.
- **Cause.** Unknown. It does not repeat at ten times the peak of one core, and those machines are gone.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None, since it does not repeat.
