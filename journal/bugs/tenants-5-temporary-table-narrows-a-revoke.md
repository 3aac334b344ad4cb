# A temporary table kept `REVOKE ... ON ALL TABLES` from taking `read`

- **Found by** a model tester who had not written the code.
- **How it showed.** If the administrator's session had a temporary table, the statement failed with `0LP01`. In a cluster without tables it succeeded, and took nothing.
- **Cause.** It takes the rights on every table if it names all schemas, which it told by their number. That included `pg_temp`.
- **Fix.** It must name each schema of the shared catalog. No other statement compares its names with a count of schemas.
- **Tests.** `test_a_temporary_table_does_not_narrow_a_revoke_on_all_tables`.
