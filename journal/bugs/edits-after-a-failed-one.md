# Edits were applied after one that had failed

- **Found by** a model reviewer, who read commit 6ac57f47. It was never seen to happen.
- **Cause.** When an edit throws, as for a pane of over 4 GiB, the set starts again. But that start was queued behind other edits, which took the failed one for applied. A follower could copy such panes, and use them after a failover.
- **Fix.** A set that has failed takes no edit, and makes no revision, until it starts again.
- **Test.** None. The simulation has no way to make one edit throw.
