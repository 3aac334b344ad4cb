# Some catalog queries gave no rows and no error

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `attrelid = 'public.readings'::regclass` matched nothing. Nor did the name of a missing table, and a query that begins like one of SQLAlchemy's for domains, indexes or constraints was empty.
- **Cause.** Catalog queries are reworded by their text. `::regclass` became a comparison with the bare name.
- **Fix.** `::regclass` takes a schema, quotes and capitals. A missing name gives `42P01`, unless it begins with `pg_`: JDBC names catalog tables that way, which need not be listed.
  SQLAlchemy's phrases now also need the part that makes each empty. Other queries are run, or refused.
- **Cost.** A table on which the user has no right counts as missing. SQLAlchemy 1.4 was run and 2.1 replayed; 2.0 was not run again.
- **Test.** `test_regclass_takes_a_name_as_sql_spells_it`, `test_regclass_of_a_missing_table_is_an_error` and `test_a_query_that_only_begins_like_sqlalchemys_has_its_rows`, all seen to fail.
