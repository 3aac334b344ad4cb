# An `UPDATE` failed with `55000` after changing most records

- **Found by** a model, testing 0.5.0.
- **How it showed.** 175 of 186 records changed, in a table with a roll-up whose retention had been lengthened.
- **Cause.** The check beforehand had its own copy of the leader's rules, without the saved windows that have lost records.
- **Fix.** One function, in `partition/replica/limits.h`. A refusal that still comes after a change is `40003`. See [truthful errors](../truthful-errors.md).
- **Cost.** A change of a table with a roll-up asks its clock.
- **Test.** `test_a_saved_window_that_has_lost_records_refuses_an_update_whole`, seen to fail on 0.5.0.
