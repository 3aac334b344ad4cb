# After a table was made anew, `INSERT` on a node that had been cut off said that it was dropped

- **Found by** a model tester of the core.
- **How it showed.** `42P01`, though a table of that name existed before the statement began, and so a client did not try again.
- **Cause.** The statement was bound by the node's old catalog. Uploads translate the error that follows, and SQL did not.
- **Fix.** If another table now has the name, `INSERT` and `COPY` fail with `57P03`. They are not run again by themselves, since `COPY` has used up its input.
- **Cost.** None.
- **Test.** test_an_insert_into_a_table_that_was_made_anew_can_be_repeated, which failed before.
