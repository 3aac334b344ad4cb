# A small node that takes over from a larger one passes its memory

- **Found by** the project's own measurements.
- **How it shows.** Taking over 400 MB of unflushed rows, a node reaches between 232 and 273 MiB of 256.
- **Cause.** The replay leaves too little room for the program's own 35 MiB.
- **Fix.** Unflushed rows leave room for the program and its buffers, log entries have about 4 MiB instead of 16, and a flush takes half as much text at once. See [the design](../memory-of-many.md) and [free pages](../free-pages.md).
- **Cost.** Small nodes flush sooner. Entries that an earlier release logged are as large as they were.
- **Test.** `test_a_takeover_from_a_larger_node`, which counts the program's pages. Seen to fail.
