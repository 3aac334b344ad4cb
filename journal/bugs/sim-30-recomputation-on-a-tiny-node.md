# The check's own query did not fit on a tiny node

- **Found by** the simulation, in seed 100949. No node that can be started is so small.
- **How it showed.** The query that compares a view with its definition failed with `53200`.
- **Cause.** One seed in five has nodes of 8 MiB, to force flushes, and those give a query 0.9 MiB. The view had `PREVIOUS`, so the query sorted 2,617 records (199 kB), kept that batch for its window function (321 kB), and aggregated one batch of 3,214 rows (347 kB). No operator can hold less than a batch. The smallest real node, of 128 MiB, gives a query 14 MiB.
- **Fix.** That one query may fail with `53200` if the view has `PREVIOUS` and the nodes have 8 MiB, which `recomputations_short_of_memory` counts. The model still judges the view's rows.
- **Rejected.** A floor under a query's memory would change the product for the simulation's sake, and fewer seeds would spill.
