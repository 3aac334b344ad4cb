# A producer's first restart closed its feed again

- **Found by** a model that ran the scripts of earlier releases on 0.5.0.
- **How it showed.** Six or seven finals lacked the backlog of a restarted pipe, and named no missing feed.
- **Cause.** 0.5.0 closed a live pipe's feed if its name was new, and changed the test of [user-4](user-4-producer-restart.md) to expect that.
- **Fix.** A live pipe with `--name` always leaves its feed open.
- **Cost.** A name that never returns holds finals for `feed_timeout`, as any silent feed does. `test_pipes_whose_names_never_return_do_not_hold_finals` asked for the opposite, and now gives its pipes `--hold`.
- **Test.** `test_a_named_live_feed_is_waited_for_while_its_sender_restarts`, as it was in 0.4.0. Two tests in `test_commands.py` lost the `--hold` that they had been given.
