# Rows that had left a window were removed again

- **Found by** seed 10 of `LatePanesBySeed`, which is also its test.
- **How it showed.** A subscriber of changes was told to remove two groups that it no longer had, with their values of ten restatements before. Its windows stayed right.
- **Cause.** A merger that starts from old panes cannot vouch for the changes up to its first round, so subscribers read those windows again. It published its row changes for them all the same.
- **Fix.** It publishes none if it vouches for none of their restatements.
- **Cost.** None.
