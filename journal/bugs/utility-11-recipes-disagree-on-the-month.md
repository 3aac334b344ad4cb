# Two recipes put one reading in different months

- **Found by** a model tester that had not written the code.
- **How it showed.** The reading at midnight was billed in the month before, and totalled in the next.
- **Cause.** The monthly totals lacked `closed => 'right'`. The test's own sums had the same mistake.
- **Fix.** The recipe has it.
- **Test.** `test_the_bills_and_the_totals_put_a_reading_in_the_same_month`.
