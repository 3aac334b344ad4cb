# The same undone column ended most nodes, at every start

- **Found by** a model tester who had not written the code. The view read text where the dimension came to have a number, which gave a segmentation fault.
- **Cause.** That of [matrix-9](matrix-9-write-saves-view-without-its-column.md). The join took whatever was in the column's place.
- **Fix.** Nodes check a stored view before they run it, and leaders check each pane set's joined columns. The view can be dropped or replaced.
- **Test.** `ValidityTest.AStoredViewThatReadsAnotherTypeFailsAloneAndCanBeDropped` and `tests/upgrade/test_invalid_views.py`.
