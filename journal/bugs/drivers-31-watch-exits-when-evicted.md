# watch exited when its node evicted it

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Piped to slow programs, six of eight ended with 53200, which told them to resume from a cursor.
- **Cause.** The command tries again only after 57P03.
- **Fix.** To that command, an evicted subscription has lapsed, so it resumes from its cursor.
- **Cost.** None.
- **Test.** `test_watch_resumes_when_it_is_evicted`, which was seen to fail on the program without the fix.
