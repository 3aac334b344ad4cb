# `CASCADE` could drop a dependent without an audit row

- **Found by** reading. The dependent had to be created during the commit's own round trip.
- **Cause.** The rows are written [before the change](../audit-before-the-change.md), from the catalog of that moment.
- **Fix.** The commit lists what it has told, and fails with `40001` rather than drop more. A statement that is alone in its transaction is run again by itself. Taking the rows from the applied change would have put them after it.
- **Test.** `ValidityTest.ACascadeFailsRatherThanDropWhatItHasNotTold`.
