# A roll-up that was created during a split lost windows, though the statement succeeded

- **Found by** a model tester of the core.
- **How it showed.** With the table's clock on the far side of a split, `CREATE` or `ALTER` gave a view a retention in 6 s and with no warning. The clock went on
  expiring records, and the roll-up lacked 14 of the 26 windows that were whole when the statement returned.
- **Cause.** A clock that could not be told was taken for one without a majority, which moves nothing.
- **Fix.** If the table has a retention, the statement ends in `57P03` and says that the change is made, as a longer retention of the table does. Repeating it waits again, also with
  `IF NOT EXISTS`. The records still expire until the clock hears: it could know better only by stopping whenever it does not reach the catalog. A first fix
  covered only roll-ups, but a new view without a retention lost 17 of its 29 open windows in the same way.
- **Cost.** Those statements fail while the clock has no majority.
- **Test.** `RollupCreation.ItFailsUntilTheTablesClockHasHeardOfIt`, which was seen to fail first.
