# A write saved a view without the dimension's column that it read

- **Found by** a model tester who had not written the code. A migration was rolled back after its first `INSERT`. The view later billed by the next new column: 17778.750 for 112.500. With a user who was dropped and made again, the old one got the table.
- **Cause.** The write saved the new table and its views ahead of the other steps, and noticed only a dimension that was new itself.
- **Fix.** The part that is saved [must be valid by itself](../valid-at-commit.md), or the write gets `0A000`. A stored view of this kind is invalid, and takes no other column for its own.
- **Test.** `ValidityTest.AWriteIsRefusedIfItsViewReadsAColumnThatWouldBeUndone`, the tests after it, and `SerialOrder`.
