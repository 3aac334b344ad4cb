# With the secret, a load on a slow line was still taken for silent

**Found by** a model tester of the clients and connectors.

**How it showed.** A `millrace feed --secret-file` at 1 Mbit/s had most of its rows `late`, under `idle_advance` or a short `feed_timeout`.

**Cause.** The fix of uploads-4 knew a client by its login, and one that has the secret has none.

**Fix.** That of losses-6: reports have a connection of their own. The sender chooses it, whatever it logs in with.

**Cost.** As there.

**Tests.** Those of losses-6. The tester's case saved all of its 60,000 rows.
