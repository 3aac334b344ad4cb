# A prepared `INSERT` that outlived its reference table stored local times as UTC

- **Found by** a model tester who had not written the code. A stream table with a `zone` had taken the name.
- **Cause.** Parameters are read before the statement is bound, by what its first binding had said of the table.
- **Fix.** Each run compares that with its own binding, before anything is written. If they differ, the session describes the statement again. `EXECUTE` then repeats by itself. A driver's run has lost its parameters' text by then, so it fails once with `0A000`.
- **Test.** `ValidityTest.APreparedInsertGoesByTheTableThatHasItsNameNow`.
