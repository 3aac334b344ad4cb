# A destination misses a change of a window that is expiring (open)

- **Found by** the simulation. It has not been shown on real nodes.
- **How it showed.** An erased key stayed in a topic, since its window expired a second after the erasure. In another run, a change waited behind a restatement of 165 windows, and missed its minute.
- **Cause.** A change holds no records that are past the retention already. And a publication sent only four windows a second on links of 20 ms.
- **Fix.** None has been tried.
- **Test.** None yet. [The simulation](../one-table-simulation.md#what-it-excuses) excuses both.
