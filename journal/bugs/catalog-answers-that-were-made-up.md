# Comments, owners, roles and settings could read as absent

- **Found by** asking for them as PostgreSQL's manual does.
- **How it showed.** `col_description(attrelid, attnum)` gave NULL for a column with a comment, and `pg_get_userbyid(nspowner)` gave `millrace` for any owner. psql's `\du` showed no memberships, and `pg_settings` had none of the settings. `obj_description('t'::regclass)` and `to_regclass` were refused.
- **Cause.** These functions existed only as phrases that were reworded. Any spelling that no tested client used fell to a phrase that gave a constant.
- **Fix.** The binder turns them into subqueries of `pg_catalog` (`query/bind/catalog_functions.h`), and those phrases are gone. Roles have OIDs, and `pg_auth_members` and `pg_settings` have their rows. A type for `regclass` was rejected, since every column format would have had to know it.
- **Test.** `clients/test_catalog_functions.py`, against PostgreSQL.
