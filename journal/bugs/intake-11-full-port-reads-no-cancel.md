# At a full SQL port, a request to cancel was never read

- **Found by** a model, testing 0.5.0.
- **How it showed.** With 1,024 sessions on a node of 128 MiB, a query could not be cancelled, and a further login got no answer.
- **Cause.** The listener waited for room before it read a connection's first message.
- **Fix.** The limit counts sessions, and a login beyond it gets `53300`. Eight more connections may be open, which make way as any that has not logged in does.
- **Cost.** Eight descriptors.
- **Test.** `tests/limits/test_many_sessions.py`.
