# Hundreds of views kept a cluster busy for minutes after a late batch

- **How it showed.** Each view scanned the changed windows that its mergers did not hold by itself, also while history was being loaded (late-3).
- **Fix.** [Leaders scan each slice once for all readers](../one-queue-of-reads.md). The sources of stacked views are still read for each by itself.
- **Tests.** `SharedReads`.
