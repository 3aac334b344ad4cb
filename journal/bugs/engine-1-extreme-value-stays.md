# A deleted group stayed if its `min` was the greatest `bigint`

- **Found by** a model, testing 0.5.0.
- **How it showed.** The group stayed in a closed window after `DELETE` or `erase`.
- **Cause.** That value is also the mark of a cell without values. `flag_changes` flagged it as news even to a cell that had it, so the removal thought that a better value remained.
- **Fix.** It is news only to a cell that has no value.
- **Cost.** None.
- **Test.** `test_a_group_leaves_though_its_only_value_was_the_last_of_its_type`.
