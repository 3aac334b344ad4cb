# An alarm that cleared while the console was away stayed on show

**Found by** a model tester of the console.

**How it showed.** An open window lost its rows while the node was down or the tab was hidden, and stayed as "provisional, 3 rows".

**Cause.** The console waited for the new subscription to replace the window, but an empty window gets no message.

**Fix.** An open window that a new subscription has not sent by its first progress message after a second is dropped. Dropping it at once would make pages that take turns flicker.

**Cost.** A window that is slow to come is missing meanwhile.

**Tests.** `test_an_alarm_that_cleared_while_the_node_was_away_goes` in `tests/clients/test_console.py`.
