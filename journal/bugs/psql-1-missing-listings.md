# Four of psql's listings failed

- **Found by** the project's own list of known issues.
- **How it showed.** `\dRp`, `\dRs`, `\drds` and `\dy` failed with `42P01`, and `ALTER TABLE` could not rename a view.
- **Cause.** There was no `pg_publication`, `pg_subscription`, `pg_db_role_setting` or `pg_event_trigger`, and `ALTER TABLE` took only tables.
- **Fix.** The first three have the columns that those listings read, and only administrators see others' rows. The list of event triggers is empty. `ALTER TABLE ... RENAME TO` takes a view.
- **Cost.** None.
- **Test.** `test_the_rarer_listings_work` and `test_alter_table_renames_a_view`.
