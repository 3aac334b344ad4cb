# `COPY view TO` ended the node, or swapped columns (utility-1 and -2)

- **Found by** a model tester that had not written the code.
- **How it showed.** psql's `\copy` of a plain view with fewer columns than its table ended the node. Other views got the table's names over their own values.
- **Cause.** `whole_table` took its list of columns from the plan's source, which for a plain view is the table under it.
- **Fix.** It takes the columns from the scope that `SELECT` uses. That came with the work on row views, and had no test that compared the two.
- **Test.** `test_copy_of_a_relation_is_copy_of_its_select`.
