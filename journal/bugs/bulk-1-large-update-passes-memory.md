# A very large `UPDATE` takes a node past its memory

- **Found by** the project's own measurements.
- **How it shows.** An `UPDATE` of 16M records took a node to 278 MiB of 256, or 239 without the program's own pages.
- **Cause.** The statement leaves too little room for those pages.
- **Fix.** Those of [free pages](../free-pages.md) and of [the shares](../memory-of-many.md#the-shares-did-not-add-up). Such a statement, under one view, now takes a node to 190 MiB.
- **Cost.** As there.
- **Test.** None of its own, since that statement takes 90 s. `test_many_updates_at_once` and `TreeTest.RowsGiveUpMemoryThatTheProcessLacks` cover the fixes. Smaller ones did not show it: 2M and 4M records took nodes of 128 MiB to 120 and 122, with the program.
