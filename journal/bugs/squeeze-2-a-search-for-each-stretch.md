# squeeze-2: a small DELETE took every replica past `--memory`

A model tester found it, in 4 of 4 runs. Under 300 views, deleting a faulty meter's 3,575 readings took nodes of 512 MiB to 729, 865 and 750 MiB.

**Cause.** `read_lost_cells` made a pane set for each set and each stretch that had lost an extreme. Its bound counted 2 KB for each listed value, but here each value brought a whole set, which the merger copied and each leader compiled.

**Fix.** A set's stretches that touch share one search, with the union of their keys. If there would still be too many, those with the least time between them do too. Each search counts as 16 values against the same bound, before it is made.
What does not fit is stale, as before. A pane's edge must lie between two stretches of one search, so that its result divides among them.

One search for each set, over all its stretches, was rejected: two corrections an hour apart would scan that hour.

**Tests.** `tests/limits/test_removals_from_many_panes.py`, and `MergerBounds.CellsThatAFaultyMeterTakesFromManyStretchesShareSearches`. Both fail without the fix.
