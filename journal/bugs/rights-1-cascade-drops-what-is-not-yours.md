# CASCADE dropped what its user may not drop

**Found by** a model, testing 0.5.0.

**How it showed.** The administrator of one dimension deleted another table's roll-up with it. A reader dropped a publication with her own view. Neither had an audit row.

**Cause.** Only the named relation was checked, and roll-ups under `DROP VIEW`.

**Fix.** A commit is judged by [all that it drops](../rights-by-effect.md), and each of those gets a row.

**Cost.** Other users' dependents can make a drop need an administrator. A commit with `CASCADE` first catches up with the catalog.

**Test.** `tests/access/test_effects.py::test_cascade_drops_nothing_of_another_table`, which fails on 0.5.0.
