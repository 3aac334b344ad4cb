# A role's members could not grant its tables, and a cursor outlived `USAGE`

- **Found by** a model that had not written schemas, reading the code and using them as two teams would.
- **How it showed.** After `OWNER TO team`, only an administrator could grant the table. A cursor on a system table went on showing a schema's tables after `REVOKE USAGE`.
- **Cause.** Both checks looked only at the user's own rights on the table.
- **Fix.** The first also looks at their roles, and the second at the schema.
- **Tests.** `test_members_grant_the_tables_of_their_role` and `test_a_cursor_on_a_system_table_ends_with_usage`, in `access/test_teams.py`.
