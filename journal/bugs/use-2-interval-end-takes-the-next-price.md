# A reading at the end of its interval got the next interval's price

- **Found by** a model, using the product as a newcomer would.
- **How it showed.** `AS_OF(price, ts)` beside a window with `closed => 'right'` made 13,924 of 14,000 bills wrong, without a warning. `FROM a ASOF JOIN b` was wrong too, since `ASOF` became an alias and every row matched.
- **Fix.** [`AS_OF` has a side](../joins-closed-on-the-right.md), which must be named beside such a window. `ASOF JOIN` is an error that shows `AS_OF`.
- **A second way in.** `CREATE OR REPLACE VIEW` could bring such a join and such a window together, through a view above the replaced one. Replacing now binds those views too, and is refused if it adds such a meeting.
- **Tests.** `views/test_joins_closed_right.py`, and the simulation's `joins_right`.
