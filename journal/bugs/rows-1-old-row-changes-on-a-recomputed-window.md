# Old row changes were applied to a newer version of a window

- **Found by** the simulation, in one of 300 seeds, while reads of old windows were being [shared](../one-queue-of-reads.md). The gap is older than that.
- **How it showed.** Under `emit=changes`, a subscriber held a window that no one version of a small dimension gives, until the next change came.
- **Cause.** The subscriber was two restatements behind. The mergers had published row changes for the window, and then dropped its panes. So the subscriber's node computed the window from the records, with all the changes so far, and then sent the older row changes on top.
  A version from the mergers says which moves it has, and is read again in that case. A recomputed or saved one said nothing.
- **Fix.** Every window that a subscriber of rows gets from another source than the mergers is marked as unknown to them. So its next change brings it whole.
- **Test.** `LaggingSubscriber.GetsNoOlderRowsOnTopOfARecomputedWindow`. The fix [missed windows that had been emptied](rows-2-old-row-changes-on-an-emptied-window.md).
