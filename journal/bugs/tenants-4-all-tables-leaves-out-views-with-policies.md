# `GRANT ... ON ALL TABLES` left out the views that a restricted user needs

- **Found by** a model tester who had not written the code.
- **How it showed.** After that grant, a user under a table's policy got `42501` from its materialized view, which had a policy for them too.
- **Cause.** The statement leaves out the views that the rights on their tables cover. Policies came later, and a restricted user's right covers none.
- **Fix.** It grants each view that has row-level security of its own. It leaves out, with a warning, each view without it that is computed from a relation with it. That also closes a leak: such a view was granted if its table or a dimension was in a schema that the statement did not name.
- **Rejected.** Granting every view, as the manual said. One statement would then open every row that the tables' policies hide, and a later `REVOKE` on a table would leave its views open.
- **Tests.** `test_a_grant_on_all_tables_opens_only_the_views_that_have_policies`.
