# A roll-up by a dimension's copy of the key kept erased rows

- **Found by** a model, testing 0.5.0.
- **How it showed.** With a `numeric` key without a scale, old windows kept the key. `erase` named the roll-up in its warning.
- **Cause.** Equal values of that type can be spelt differently, so the plan reads the dimension's column and not the record's. The erasure did not know that for the key.
- **Fix.** A dimension's key column counts as the column that it is matched with.
- **Cost.** None.
- **Test.** test_the_time_that_a_refusal_advises_erases_a_sliding_rollup_by_a_dimensions_key.
