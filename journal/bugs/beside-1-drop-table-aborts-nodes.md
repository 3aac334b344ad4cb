# Dropping a table aborted nodes that followed a view without panes

- **Found by** a model tester of the fixes
- **How it showed.** `DROP TABLE ... CASCADE` ended all three nodes. No release had this.
- **Cause.** The fix of core-25 compiled the view anew for each pause between revisions. That throws once the table is gone, and nothing caught it.
- **Fix.** It looks the view up, and keeps the old period if it is gone.
- **Cost.** None.
- **Test.** test_a_table_is_dropped_while_its_view_without_panes_is_followed, which was seen to fail first.
