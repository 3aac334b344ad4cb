# A view that was made again joined its dimension's old rows

- **Found by** a model, testing 0.5.0.
- **How it showed.** A view was dropped, its dimension corrected, and the view created again. Its finals had the old price, and a roll-up saved them.
- **Cause.** Changes of a dimension that no view joins mark no time. The new view's pane set had the old one's id, and so got its cached panes.
- **Fix.** The id of a joining set depends on the id of a view that it was planned for, so all copies of older panes are out of reach: leaders', followers' and those on disk.
  Marking all time when a dimension comes to be joined would have restated every roll-up of the table at each such `CREATE`. A new field would have had to wait for `--finalize`. The id is therefore in a field of the set's expressions that 0.5.0 carries and ignores.
- **Cost.** Replacing the only view of a joining set reads its records again. Mergers of 0.5.0 compute no panes for a joining set that this release planned, so its views are slower until all nodes are upgraded, and after going back.
- **Test.** `tests/views/test_dropped_joins.py`, which also goes back to 0.5.0 node by node.
