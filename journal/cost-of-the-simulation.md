# What the simulation's seeds cost

A few seeds took a minute or two of processor time where the mean is 2 s, and a batch of 25 counts as hung at 600 s. All times are user time on a shared, busy host.

| change | gain |
|---|---|
| The model finds a record's predecessors by its meter, and for a message with one row works out only that row's group | Seed 1274 went from 133 s to 27 s. The oracle had taken 71% of it. The verdicts are the same |
| The queue of events keeps callbacks out of its heap | None, so it was dropped. Seeds 2 to 11 took 21.0, 19.1 and 19.7 s before, and 21.2, 20.3 and 21.6 s after, though the profile gave the heap 6% |

Seed 3380 takes about a minute, of which half is the product's own scans. It has two roll-ups with `PREVIOUS`, 90 s of corrections and erasures, and `paired_chunk_bytes = 0`, so every few records are a chunk that opens the files again. That is the path which it is meant to test, so it stays.

The profile of 30 ordinary seeds is flat. No function has more than 4%, and the oracle has 3% in all. So there is no simple way to make the stage cheaper without running fewer or shorter seeds.

`simulate.py` names the slowest seeds of each run.
