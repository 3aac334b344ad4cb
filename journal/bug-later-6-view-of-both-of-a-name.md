# A plain view that names both `pg_type` and a user's `public.pg_type` reads the user's for both

- **Found by** a model tester of the fix of [drivers-57](bug-drivers-57-view-hid-the-system-catalog.md), which brought the difference.
- **How it showed.** A query that counted both gave 20 and 0, and the view of it 0 and 0.
- **Cause.** A stored view looks first among the relations that it was made from, whatever the schema in its text, so that the views of earlier releases keep their meaning.
- **Fix.** None was tried. A view would have to store which of the two each name meant.
- **Test.** `test_a_view_tells_a_system_relation_from_a_table_of_its_name` is expected to fail.
