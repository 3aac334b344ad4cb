# A reader's view could stand in for a system view

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a reader's `CREATE VIEW pg_stat_activity`, an administrator's query of that name gave the reader's rows.
- **Cause.** A name without a schema was looked up in `public` first.
- **Fix.** `pg_catalog` comes first, as in PostgreSQL. A stored view still reads what it was made from.
- **Cost.** A relation with such a name needs `public.` to be read.
- **Test.** `test_a_readers_view_neither_hides_the_systems_nor_counts_hidden_rows`, which was seen to fail.
