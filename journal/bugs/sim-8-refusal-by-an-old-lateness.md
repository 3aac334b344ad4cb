# A node that is behind refuses a dimension's edit by an old `allowed_lateness` (open)

- **Found by** the simulation, in one seed.
- **How it showed.** Among faults, an `UPDATE` of a colocated dimension got `55000`, 3.5 s after an `ALTER` had set its table's `allowed_lateness` to `'forever'`. Nothing was changed.
- **Cause,** from reading. `RecordEditor::read_limits()` takes the closing tables from the node's own catalog, and the statement confirms only the dimension's definition.
- **What is left to try.** Refresh the catalog before refusing. There was no time for it.
- **Test.** None yet. The simulation excuses this refusal from a node whose catalog is behind.
