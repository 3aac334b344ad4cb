# A request over 256 MiB aborted its node

- **Found by** a model tester of access.
- **How it showed.** A JSON record of 22 KB whose numbers are written out in full, or a query that used a 10 MB parameter 30 times, broke an invariant of the
  network.
- **Cause.** Only replies were checked against the limit of a message.
- **Fix.** `Rpc` checks all that it sends. A request, a reply or an error that is too large fails its call with `54000`, also through a detour or to the node
  itself, and a one-way message is dropped with a warning.
- **Cost.** None.
- **Test.** `RpcTest.WhatIsTooLargeToSendFailsAlone`, and `test_a_record_that_grows_past_a_message_is_refused`.
