# Views that differed in a constant of `bytea` shared no panes

- **Found by** timing 200 views with filters such as `mac = '\x00ff'`. No release had it.
- **How it showed.** They had 200 pane sets, where the same views on text have one, though the manual says that constants do not matter.
- **Cause.** Of the string types, only text counted as a constant that can be searched for.
- **Fix.** So does `bytea`. [The figures](../time-and-bytea.md#speed) are in its entry.
- **Test.** `test_views_that_differ_in_their_bytes_share_panes`.
