# `millrace feed readings` filled another team's table

- **Found by** a model tester that had not written the code.
- **How it showed.** A user whose path begins with her team's schema made `readings` there, and her load went to `public.readings`.
- **Cause.** HTTP and the commands take a bare name from `public`, and knew no user.
- **Fix.** A bare name is refused if the user's path gives another relation. Following the path instead would have moved running feeds to another table in silence. Clients are not told of roles, so they ask a node, but only if there is a second schema.
- **What is left.** Until `--finalize`, a command that reaches only nodes of an earlier release gets no answer to that, and goes on as before.
- **Test.** `test_a_bare_name_that_means_another_table_in_sql_is_refused`.
