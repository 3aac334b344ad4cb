# A restore or a script got a dropped or renamed `public` wrong

- **Found by** a model that had not written schemas, reading the code and using them as two teams would.
- **How it showed.** After `DROP SCHEMA public` and `CREATE SCHEMA public`, a restore let everybody create views there. After a rename, copies lost that right, and `millrace schema` could exit with a doubt about it. The statement that a restore gives for ending its hold on retention also quoted `schema.name` as one name.
- **Cause.** The right to create just views is kept apart from its schema, and did not follow it.
- **Fix.** It ends with that schema. The script and a restore into an unused cluster rename `public` as the original did.
- **Tests.** `test_a_copy_has_what_became_of_public`, in `access/test_teams.py`.
