# A subscription went on reading a table that its user had lost

- **Found by** a model that had not written schemas, reading the code and using them as two teams would.
- **How it showed.** A subscription joined a reference table, which was then reloaded by `DROP` and `CREATE`. The new one was moved to a closed schema, and the subscriber created a table under the old name. She then got the closed table's new rows.
- **Cause.** The query followed the table that it had read last, while the check of rights went by the id and name that were bound. So they could mean two tables. A rename had the same effect before schemas, but only an administrator could create the namesake.
- **Fix.** Both go by the id and name that were bound.
- **Tests.** `test_a_subscription_does_not_follow_a_table_out_of_reach`, in `access/test_teams.py`.
