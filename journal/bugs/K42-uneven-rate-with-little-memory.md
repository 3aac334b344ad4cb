# With `--memory 300MiB` the rate is uneven (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** It swings from 0.3M to 1.1M a second, and the largest node reached 316 MiB.
- **Cause.** Writes stop until a flush ends.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Memory.** With [the backstop](../memory-backstop.md), two runs of the case `tight` at `--peak 1000000` took 267 and 285 MiB of 300, and `tight-death` took 277. No request was stopped, and one run without the backstop took 268, so it is not what keeps them within the limit.
  Every answer was right, and the finals of `tight` came within 3.4 and 4.1 s, against 2.2 s in the run without. With or without, it had 14 to 17 elections where none is allowed, with three nodes on one core of an overloaded machine. The rate was not looked at.
- **Cost.** None.
- **Test.** None of its own, since it depends on a machine's speed.
