# A log outgrew the simulation's slack by 4 KiB

- **Found by** seed 238 of af2be77b.
- **How it showed.** All disks failed to write tables. A node's log reached 1,540 KiB, where the check allowed the 1,280 at which it is full and 256 more.
- **Cause.** The fault was the check's. A node measures its log ten times a second. At one tick it had 1,236 KiB. Then replicas that had just moved to it caught up, and at the next tick, 87 ms later, it had 1,472 and was full.
  From then on it wrote nothing for tables, and 68 KiB for elections and moves, as it may. The check took both from one slack, though a single batch of entries can have 512 KiB.
- **A wrong guess** was that the log had waited only for commits, and so taken entries on purpose. Logging each tick showed that it never did.
- **Fix.** The slack counts from the first measurement beyond the limit, and that may be at most one batch beyond. What a log may write once it is full is unchanged.
- **Rejected.** Measuring at each write would still admit one whole batch. A tick's writes are nothing beside the real limit of 6 GiB.
