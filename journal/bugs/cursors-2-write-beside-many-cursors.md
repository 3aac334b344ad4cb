# A write beside hundreds of cursors ran out of memory

- **Found by** a model, testing [the fix that keeps a session's writes out of its cursors](tclients-2-cursor-sees-later-writes.md), which brought it.
- **How it showed.** Beside 300 cursors that had not begun, a write failed with `53200`, and so did another session's query. With 1 MB of rows for each, the node reached 378 MiB of 256.
- **Cause.** The write has each cursor run and keep its rows. Each counted as a query of its own, and any query may keep a 128th of its limit without spilling. Each one's last batch, of up to 2 MiB, was not counted at all.
- **Fix.** A session's cursors keep their rows in one share, and the last batch becomes a page like the others. Those nodes now peak at 83 to 94 MiB.
- **Cost.** The cursors of one session spill sooner.
- **Test.** `test_a_write_beside_many_cursors`, seen to fail in both ways.
