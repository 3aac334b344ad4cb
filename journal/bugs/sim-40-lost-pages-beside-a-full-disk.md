# Lost pages beside a full disk ended a subscription

- **Found by** the simulation, in seed 2597.
- **How it showed.** A subscription ended with `53100`, "a window fits neither the node's memory nor its disk", though the window was small.
- **Cause.** A paged window of a view with `PREVIOUS` is copied to the reader's disk first. Its pages were lost during the copy, so the node recomputed it, which it does straight to disk, and the disk was full. The manual allows `53100` only for a window that does not fit in memory.
- **Fix.** If that recomputation finds no room, the reader reports the loss of the pages, with `57P03`. A subscription then tries again by itself. A window that is too large for memory still ends with `53100`.
- **Test.** Seed 2597. There is no unit test.
