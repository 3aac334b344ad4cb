# Four of psql's listings fail (open)

- **Found by** the project's own list of known issues.
- **How it shows.** `\dRp`, `\dRs`, `\drds` and `\dy` fail with `42P01`, and `ALTER TABLE` cannot rename a view.
- **Cause.** There is no `pg_publication`, `pg_subscription`, `pg_db_role_setting` or `pg_event_trigger`, and `ALTER TABLE` takes only tables.
- **Fix.** None, so it is open.
- **Test.** `test_the_rarer_listings_work` and `test_alter_table_renames_a_view` are expected to fail.
