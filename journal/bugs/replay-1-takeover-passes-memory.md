# A small node that takes over from a larger one passes its memory (open)

- **Found by** the project's own measurements.
- **How it shows.** Taking over 400 MB of unflushed rows, a node reaches between 232 and 273 MiB of 256.
- **Cause.** The replay leaves too little room for the program's own 35 MiB.
- **Fix.** None, so it is open. See [uploads in flight](../uploads-in-flight.md).
- **Test.** `test_a_takeover_from_a_larger_node` must keep to the limit without the program's pages. Its last check counts them, and may fail.
