# A node refused new clients for a second after a pause

- **Found by** a model that read the tests of 0.5.0
- **How it showed.** A change of the catalog got `57P03` though its client had connected after the pause. The tests' own client hid that, by waiting 1.5 s and sending it again.
- **Cause.** All input of the first second was dated before the pause, since the peers of a frozen machine send their old bytes again only after it resumes.
- **Fix.** That cannot be so on a connection whose handshake came after the pause, and the kernel tells its age. A node also logs each pause, and the tests' client sends a statement again only once for each.
- **What is left.** On an older connection, a new request of that second still cannot be told from one that was sent again. It is refused without effect.
- **Cost.** One system call for each connection.
- **Test.** `test_a_client_that_connects_just_after_a_pause_is_not_refused`, which was seen to fail first.
