# A node that had been paused accepted tokens by a withdrawn key

- **Found by** a model tester who had not written the code.
- **How it showed.** 70 s after the provider had withdrawn a key, a node that had been paused meanwhile accepted a new token signed by it.
- **Cause.** A node used its keys however long ago it had last asked for them. It cannot go by their age, since they must keep working while the provider is down.
- **Fix.** It goes by when it last *asked*. Two requests in a row take at most 42 s, so only a paused node gets past 45 s. Such a node accepts no token, and lends its keys to no other, until a new request has ended. A token waits 5 s for that, and then gets `57P03`.
- **Tests.** `test_a_node_that_was_paused_asks_for_the_keys_before_it_accepts_a_token`.
