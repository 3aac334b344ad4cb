# A node that was behind refused a dimension's edit by an old `allowed_lateness`

- **Found by** the simulation, in one seed.
- **How it showed.** Among faults, an `UPDATE` of a colocated dimension got `55000`, 3.5 s after an `ALTER` had set its table's `allowed_lateness` to `'forever'`. Nothing was changed.
- **Cause.** `RecordEditor::read_limits()` took the closing tables from the node's own catalog, and the statement confirms only the dimension's definition.
- **Fix.** It confirms the table's definition first. A small dimension needs none of this, since its own epoch rises with the options of the tables that close its time. The same test passed for one without the fix.
- **Cost.** One more round trip for an edit of a colocated dimension whose table closes time.
- **Test.** `cluster_sim/tests/stale_catalog_test.cpp`. The simulation no longer excuses this refusal.
