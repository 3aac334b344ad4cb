# A cursor finished its batch after REVOKE

- **Found by** a model tester of the drivers.
- **How it showed.** After a `REVOKE`, `FETCH` went on giving up to 8,192 rows that had been read before it.
- **Cause.** Rights were checked as each batch was read, and cursors and portals keep the rest of one.
- **Fix.** They are checked again whenever a `FETCH` or an Execute goes on with such rows.
- **Cost.** A check of the node's own copy of the rights for each fetch.
- **Test.** `RevocationTest.RowsThatWereReadAheadAreWithheldAfterARevoke`.
