# A view's definition named a table that it did not read

- **Found by** a model tester that had not written the code.
- **How it showed.** After a rename, `pg_views` and `millrace.views` showed a text that gave 900 kWh where the view had 5.
- **Cause.** They showed the text as it was typed. Only `millrace schema` reworded it.
- **Fix.** They share that rewording. The typed text is shown only while each of its names, by the viewer's path, still means the same relation.
- **Cost.** A parse of each view. Nearly every catalog query reads `pg_class`, so the planner now tells a system table which columns are unused, and only a query that reads a definition pays.
- **Test.** `test_a_shown_definition_gives_the_views_rows`.
