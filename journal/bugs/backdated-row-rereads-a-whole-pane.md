# A backdated row of a small dimension had a long pane read again whole

It was found by reading, in the work on [suspects-2 and suspects-3](suspects-2-and-3-reread-waits-behind-history.md), which a model tester had found.

**How it showed.** A partition marks only the time at which two versions differ. But a stretch between two edges is stale as a whole, since its panes are joined. So a price that took effect a minute ago had an hourly view read its hour again, and a daily view its day.

**Fix.** Leaders keep the former version for a minute. The merger has the changed time read under both versions, and treats the two results as a correction. [Paying for changes](../paying-for-changes.md) has the options.

**Tests.** `BackdatedPrice.*` in `src/cluster_sim/tests/small_dimensions_test.cpp`. Ten of the simulation's first 60 seeds take this path too.
