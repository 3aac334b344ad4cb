# `erase` and `VACUUM` stopped half done when something else was dropped

- **Found by** a model, in a soak and then with a script.
- **How it showed.** While somebody dropped an unrelated roll-up, 11 of 36 calls of `erase` failed with `42P01`. The records were gone, but up to 6,000 of the keys' rows stayed in another roll-up. A `VACUUM` without a table failed so when any table was dropped.
- **Cause.** Both worked through a list from the catalog, and took a missing member for the loss of their own table.
- **Fix.** Each step of `erase` begins again with the present catalog, as `VACUUM` did for roll-ups. The holds on retention stay meanwhile, so no window is judged twice. `VACUUM` passes over a table that is gone.
- **Cost.** None.
- **Test.** PurgeTest.AnErasureOutlastsTheDropOfARollUp and PurgeTest.AVacuumOutlastsTheDropOfATable.
