# A node that was cut off called the right password wrong

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `28P01` or 401 for a new password, and `feed` gave up though it knew two sound nodes.
- **Cause.** Only an acceptance was confirmed by the catalog, and commands stopped at the first refusal.
- **Fix.** SQL and HTTP confirm the copy before either answer. Commands ask every address before they believe a refusal.
- **Cost.** Without a majority, a wrong password takes as long to refuse as a right one.
- **Test.** `RevocationTest.ACommandGetsPastANodeThatMissedItsNewPassword`, `test_a_node_that_cannot_confirm_a_password_takes_none`.
