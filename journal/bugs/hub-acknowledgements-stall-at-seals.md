# Acknowledgements stalled for 400 ms at each seal

- **Found by** `bench hub`, whose p99 was 100 to 660 ms. It was first put down to searches in merged history.
- **How it showed.** Every 10 s, one node's event loop ran for 300 to 450 ms without a break. The more partitions the node led, the longer that was.
- **Cause.** A leader lists the times of a delta's rows on its loop. It put the time of each removed row into a sorted vector by itself, which takes quadratic time, and a seal's delta had tens of thousands.
- **Fix.** It takes each entry's extent, as it did for added rows, and sorts those once (`window/source/changes_since.cpp`).
- **Cost.** A delta that is too much for a leader's memory now marks the whole extent of its entries as stale, where it marked only the removed rows' times.
- **Test.** None but the benchmark, since the fault was only one of time. [The journal](../restating-and-reading-less.md) has its figures.
