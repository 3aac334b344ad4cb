# With users, an upload without a majority was refused after 7 s

- **Found by** a model, while making the tests hold the 5 s for refusals.
- **How it showed.** With a user and two of three nodes down, an HTTP write got its 503 after 5.0 to 7.0 s. With only the catalog down, the first write after
  that waited 2 s for nothing.
- **Cause.** The fix of drivers-17 made HTTP confirm each login, with 5 s of patience. That came after another wait of 2 s, in which a node that is out of
  touch asks the catalog.
- **Fix.** A request whose login is confirmed skips the first wait, since confirming does that work, and a login waits 4 s.
- **Cost.** A login is refused a second sooner during a very slow failover.
- **Test.** `test_a_login_does_not_delay_the_refusal_of_a_write`, which was seen to fail first, at 7.0 s.
