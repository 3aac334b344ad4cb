# A request that was sent after a close did not open its feed

- **Found by** a tester of the fixes.
- **How it showed.** A client connected to a paused node, closed the feed through another, and then sent a request. It got 200, and the feed stayed closed.
- **Cause.** The fix of core-44 compared the close with the connection's start.
- **Fix.** That time serves only for `now`, where too early is safe. A close is compared with the arrival of the request's bytes.
- **Test.** `test_a_request_on_an_older_connection_opens_a_closed_feed`, which was seen to fail.
