# Dropping a view that joined a dimension stopped all finals of its table

- **Found by** a model, testing 0.5.0.
- **How it showed.** After the `DROP`, no other view of the table got a final, even after all nodes were restarted.
- **Cause.** A pane set that the view had shared kept its join, though partitions supply a dimension only while a view joins it. Each scan then failed, and with it the round for all sets.
  The test found a second cause once the first was mended: a seal that was under way at the `DROP` went on asking for the dropped set, with a day's patience, and kept its lane busy.
- **Fix.** Views share a set only if they join the same dimensions. A logged layout that breaks this rule is planned again, which frees a cluster that 0.5.0 had stopped. A round is given up when one of its joining sets goes.
- **Cost.** A view that joins no longer shares panes with one that does not, so their common keys are kept twice.
- **Test.** `tests/views/test_dropped_joins.py`.
