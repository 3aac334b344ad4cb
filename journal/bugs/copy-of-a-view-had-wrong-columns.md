# COPY of a view had its table's columns

- **Found by** trying each statement of the manual on each kind of relation.
- **How it showed.** `COPY view TO STDOUT` of a plain view gave the view's values under the column names of the table beneath it, also in Parquet. It left out columns if the view had more than that table, and read past the plan's columns if it had fewer. A materialized view had `missing_feeds`, which `SELECT *` leaves out.
- **Cause.** `COPY` took the names and the number of columns from the plan's source, and the values from its output.
- **Fix.** It takes both from the names that the relation gives to `FROM`.
- **Test.** `clients/test_psql.py`.
