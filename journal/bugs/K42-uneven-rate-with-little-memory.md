# With `--memory 300MiB` the rate is uneven (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** It swings from 0.3M to 1.1M a second, and the largest node reached 316 MiB.
- **Cause.** Writes stop until a flush ends.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Memory.** With [the backstop](../memory-backstop.md), one run of the case `tight` at `--peak 1000000` took 267 MiB of 300, and no request was stopped. Every answer was right, and finals came within 3.4 s. It had 16 elections, with three nodes on one core of an overloaded machine. The rate was not looked at.
- **Cost.** None.
- **Test.** None of its own, since it depends on a machine's speed.
