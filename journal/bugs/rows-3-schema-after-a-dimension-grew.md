# `millrace schema` failed once a dimension of a view of rows had gained a column

- **How it showed.** For `SELECT * FROM readings r JOIN AS_OF(sites, r.ts) s USING (meter)`, the printed query took the new column too. The command said so, and ended with status 1.
- **Cause.** A plan has the number of its table's columns, but not of its dimensions'.
- **Fix.** If the query no longer gives the stored plan, the view's own columns are selected from it. That is checked against the plan too. `test_the_schema_leaves_out_what_a_dimension_has_gained` failed before.
- **What stays.** If the new column has the name of another in the query, the view is still flagged, as a grouped one is.
