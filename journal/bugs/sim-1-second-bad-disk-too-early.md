# The simulation wiped a second disk before the first was repaired

- **How it showed.** In one seed of 8,000, a partition ended with three empty logs and no leader, which looked like a loss.
- **Cause.** Two waits for health overlapped. The first reset the count of harms, a plot wiped that node again, and the second wait, which had asked before that, found the same node and count and reset it too.
  The next disk was then wiped while the partition had had no majority since the first. That is beyond promise 1.
- **Fix.** A wait counts only if no other has reset the count meanwhile. The seed's history is the same up to that point, and then has no second wipe.
