# Some catalog queries give no rows and no error (partly open)

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `attrelid = 'public.readings'::regclass` matched nothing. Nor does the name of a missing table, and a query that begins like one of SQLAlchemy's for domains, indexes or constraints is empty.
- **Cause.** Catalog queries are reworded by their text. `::regclass` became a comparison with the bare name.
- **Fix.** `::regclass` takes a schema, quotes and capitals. A missing name stays NULL, since JDBC names catalog tables that way, which need not be listed. Narrowing SQLAlchemy's phrases was not tried: they differ between its versions.
- **Cost.** None.
- **Test.** `test_regclass_takes_a_name_as_sql_spells_it`, which was seen to fail. `test_regclass_of_a_missing_table_is_an_error` is expected to fail.
