# A node that is behind refuses a dimension's edit by an old `allowed_lateness` (open)

- **Found by** the simulation, in one seed.
- **How it showed.** Among faults, an `UPDATE` of a colocated dimension got `55000`, 3.5 s after an `ALTER` had set its table's `allowed_lateness` to `'forever'`. Nothing was changed.
- **Cause,** from reading. `RecordEditor::read_limits()` takes the closing tables from the node's own catalog, and the statement confirms only the dimension's definition.
- **What is left to try.** [A patch](../patches/confirmed-lateness.patch) confirms the table's definition first, for one more round trip. It passes the test, and 100 seeds without the excuse, but came too late.
- **Test.** `cluster_sim/tests/stale_catalog_test.cpp` is expected to fail. The simulation excuses this refusal from a node whose catalog is behind.
