# A node that was cut off took an old password over HTTP

- **Found by** a model tester of the operator's tools.
- **How it showed.** It showed other users' running queries.
- **Cause.** As in [drivers-17](drivers-17-dropped-admin-on-cut-node.md).
- **Fix.** As there.
- **Cost.** As there.
- **Test.** `test_a_node_that_cannot_confirm_a_password_takes_none`.
