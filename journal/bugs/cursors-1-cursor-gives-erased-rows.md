# An open cursor gives erased rows (open)

- **Found by** a model, testing cursors.
- **How it shows.** A cursor had given one row. Another session erased a meter and ran `VACUUM`, and the cursor then gave all 200 of that meter's rows.
  Since [a write has its session's cursors read first](tclients-2-cursor-sees-later-writes.md), so does one that had given none before such a write. Otherwise one that has not begun gives no erased row.
- **Cause.** Rows that a query has buffered, sorted or kept are not checked against later erasures. By the code, its spill files can have them too.
- **What could mend it.** Those rows need not have the key any more, so they cannot be filtered. `FETCH` could fail after any erasure in a table that the cursor reads, but that would break a program that walks a cursor and erases key by key. It would also end every long export from a table in which anybody erases a key, so it has not been built.
- **Test.** `test_a_cursor_gives_no_erased_row` is expected to fail.
