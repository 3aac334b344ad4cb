# `INSERT ... SELECT` ran in the target table's zone

- **Found by** a model, testing 0.5.0.
- **How it showed.** One condition archived 18,800 records and deleted 19,200.
- **Cause.** The table's zone became that of the whole statement, but only for `INSERT`.
- **Fix.** It places only the local times that are stored. See [a table's zone](../table-zone.md).
- **Cost.** A stored time that the two zones compute differently is refused until the session states one.
- **Test.** `test_an_insert_stores_what_its_query_gives_alone`, seen to fail on 0.5.0.
