# A very large `UPDATE` takes a node past its memory (open)

- **Found by** the project's own measurements.
- **How it shows.** An `UPDATE` of 16M records took a node to 278 MiB of 256, or 239 without the program's own pages.
- **Cause.** The statement leaves too little room for those pages.
- **Fix.** None, so it is open. See [hiding corrected rows](../hiding-corrected-rows.md).
- **Test.** None, since that statement takes 90 s. Smaller ones did not show it: 2M and 4M records took nodes of 128 MiB to 120 and 122, with the program.
