# The simulation wanted a new view's whole past within 5 s

- **Found by** the simulation, in seed 3122 on `441bd96e`, a mild run. The check asked for more than is promised.
- **How it showed.** "The watermark passed 261 at 52791 ms, and v2 on n2 is still not final there", at 62.5 s.
- **Cause.** That view of rows was made at 57.3 s, and its subscriber asked for all 260 windows of its past. Those came from 59.7 s to 62.1 s, in tiny parts and across a failover. The check gave the whole past, and the windows behind it, 5 s from the subscription. [The promise](../../docs/reference/promises.md) counts from the watermark's passing, and leaves out a new view's first work.
- **Fix.** Of the windows that had closed before the view was made, the first must come within 5 s, and each further one within 5 s of the last. Later finals are due 5 s after that past has come. So a new view has longer than it had. Views that were there when the watermark passed are timed as before.
- **Test.** That seed takes the same steps, and passes.
