# An `UPDATE` failed with `23514` after changing most records

- **Found by** a model, testing 0.5.0.
- **How it showed.** `max_ahead` was lowered under stored records. 900 of 1,000 changed, and the others could not even be deleted.
- **Cause.** The leader judged a stored record's time against `max_ahead` again, and the check beforehand did not.
- **Fix.** Both call `Limits::refusal`, which lets an edit pass: it brings no new time. Until the upgrade is finalized, the statement is refused whole.
- **Cost.** None.
- **Test.** `test_records_beyond_a_lowered_max_ahead_can_be_changed`, seen to fail on 0.5.0.
