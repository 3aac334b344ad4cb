# A node that was cut off took a dropped administrator over HTTP

- **Found by** a model tester of the clients and connectors.
- **How it showed.** The dropped user read another's later statement there, and ended that session.
- **Cause.** The fix of access-11 confirmed logins on the SQL port alone.
- **Fix.** HTTP confirms them too. **Not mended:** `/metrics`, `millrace status` and `millrace recover` go by the users that the node last knew. They are how
  an operator learns of and ends the loss of a majority, and a node cannot tell that from being cut off. To refuse them there would blind monitoring
  in every such outage. What they tell of tables and users is from before the drop; only the node's health is new.
- **Cost.** With users, the console of a node that reaches no majority shows an error.
- **Test.** `test_a_node_that_cannot_confirm_a_password_takes_none`; `test_a_node_that_missed_a_drop_shows_the_user_no_status` is expected to fail.
- **Since 0.5.0** it is mended: see [what cannot be confirmed](../what-cannot-be-confirmed.md).
- **In 0.5.1** `/metrics` is mended too. A login that cannot be confirmed gets only the three gauges that say that the node is in trouble, which `/health` and a try to log in tell anybody.
  The cost is that a monitor sees no more than that either. The former test wanted a monitor served and a dropped user refused, which a node that has heard of neither cannot do.
  `test_a_node_that_missed_a_drop_tells_the_user_only_that_it_is_in_trouble` replaces it.
