# A plain view that names both `pg_type` and a user's `public.pg_type` read the user's for both

- **Found by** a model tester of the fix of [drivers-57](drivers-57-view-hid-the-system-catalog.md), which brought the difference.
- **How it showed.** A query that counted both gave 20 and 0, and the view of it 0 and 0.
- **Cause.** A stored view looks first among the relations that it was made from, whatever the schema in its text, so that the views of earlier releases keep their meaning.
- **Fix.** Such a new view is refused with `0A000`, and works with `pg_catalog.` written out. To accept it, a view would have to store which of the two each name meant.
- **Cost.** PostgreSQL accepts it. Stored views are bound as before.
- **Test.** `test_a_view_tells_a_system_relation_from_a_table_of_its_name`, which was seen to fail. It used to ask for the view to be accepted, and now asks for the refusal.
