# A write beside hundreds of cursors runs out of memory (open)

- **Found by** a model, testing [the fix that keeps a session's writes out of its cursors](tclients-2-cursor-sees-later-writes.md), which brought it.
- **How it shows.** Beside 300 cursors that had not begun, a write failed with `53200`, and so did another session's query.
- **Cause.** The write has each cursor run and keep its rows. Why those were not spilled has not been traced.
- **Fix.** None has been tried. The change stays, since the bug before it gave wrong answers.
- **Test.** None yet.
