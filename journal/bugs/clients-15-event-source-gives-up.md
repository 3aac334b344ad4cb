# An EventSource stopped for good after an outage

**Found by** a model tester of the clients.

**How it showed.** Its reconnection got 503 while the cluster had no majority, or its node was not ready.

**Cause.** By the HTML standard, any status but 200 ends an `EventSource`.

**Fix.** A request for events that would get 503 gets a stream with one `error` message, after which the browser tries again. That is decided in one place, around the checks of readiness and login too.

**Cost.** Another client of events sees that message in place of the status.

**Tests.** `test_an_event_source_outlasts_a_node_that_cannot_serve_it` in `tests/clients/test_console.py`.
