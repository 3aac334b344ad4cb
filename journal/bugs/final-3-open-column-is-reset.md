# Once a column is no longer the open one, its fields do not count as their columns'

- **Found by** a model tester of the latest fixes. 0.3.0 has it too.
- **How it showed.** After `ADD COLUMN x` and `RESET (open_column)`, a resend of a record whose `x` was saved in the open column is a `conflict`, and a restatement leaves `x` NULL. The field is still in its first place.
- **Cause.** Only the column that is open now is searched for fields.
- **Fix.** Both halves were tried and undone. Comparing by any `jsonb` column answered `duplicate` to a different record, and a saved record does not say which column was open. Restating by the column that a late record names worked, but by the code a later `ADD COLUMN` would then take a field from under a view that reads it, which is otherwise refused.
- **Cost.** None.
- **Test.** `test_a_resend_is_a_duplicate_after_the_open_column_is_reset`, an expected failure.

It was settled later: see [unclear input](../unclear-input.md).
