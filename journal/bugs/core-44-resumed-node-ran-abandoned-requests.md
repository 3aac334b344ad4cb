# A node that resumed carried out requests that had been given up

- **Found by** a tester of the core.
- **How it showed.** A client gave up on a paused node, ran `DROP TABLE IF EXISTS u; CREATE TABLE u ...` on another, and saved a record. The first node resumed, ran the body too, and the record was gone.
  An abandoned upload opened a feed that had since been closed, and so stopped all finals.
- **Cause.** The request and the client's close both lay in the socket, and the close was looked for only after a statement had run for a second.
- **Fix.** The kernel says how long input has lain. If that is a second or more, and the peer has closed its end, HTTP and the SQL port refuse the request, and `--listen` drops the link unread.
  The close alone would not do, since `nc -N` closes its end and waits. Nor would the age alone: a script's later statements lie unread while its earlier ones run, so only the time since the last reply counts.
  A request to cancel still counts, and so does a goodbye. The close of a request larger than the socket's buffer comes only behind its end, so it is looked for during a second more. Such an upload may save rows, which is harmless,
  but it reports its true age to the table's clock, and so does not undo a `close_feed`.
- **Not covered.** A close that never reaches the node, as behind a cut or in a paused virtual machine, or that comes in the pause's last second with TLS's or PostgreSQL's farewell. A pause that begins after
  the request has been read. A command that gives up a call on `--listen` and keeps its connection. Any request without a reply may yet take effect.
- **Cost.** One system call for each read on the two ports. A client that closes its end early must send again after a pause.
- **Test.** `test_a_resumed_node_drops_what_its_clients_gave_up`, which was seen to fail, `test_a_client_may_close_its_end_behind_slow_statements`, `ARequestThatWasKeptWaitingDoesNotUndoALaterClose`, whose case was seen to fail on real
  processes, and `ANodeThatStoodStillDropsTheRequestsOfAClientThatHasGone`, which fails without the fix. `test_a_statement_given_up_at_the_end_of_a_pause_is_dropped` is expected to fail.
