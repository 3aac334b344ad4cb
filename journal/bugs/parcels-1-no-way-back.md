# One cut link refused changes of a reference table

- **Found by** a model, testing the fixes.
- **How it showed.** On a node whose link to the catalog's leader was cut, each change of a reference table of over 64 KiB failed with `57P03`. 0.5.0 made it.
- **Cause.** The request arrived by a detour, but the leader had none by which to fetch the rows.
- **Fix.** A request that takes a detour carries its rows, as in 0.5.0. Writes on those links can wait behind them.
- **Test.** `test_a_large_reference_table_is_changed_at_both_ends_of_a_cut`.
