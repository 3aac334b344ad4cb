# A rename put a table back into the schema that it had just left

- **Found by** a model that had not written schemas, reading the code and using them as two teams would.
- **How it showed.** `RENAME TO` and `SET SCHEMA` ran at once on two nodes. In 37 of 40 tries both succeeded and one was lost, in 13 of them the move to a closed schema. Likewise, two `OWNER TO` left two owners, of whom only one was shown.
- **Cause.** Each step holds the whole new key, or names the old owner, as its statement saw them.
- **Fix.** The catalog refuses the step if the relation has another key or another owner by then. A check in the session was tried first. It caught an open transaction, but none of those 37.
- **Tests.** `test_a_rename_and_a_move_do_not_undo_each_other` and `test_a_table_that_is_given_away_twice_has_one_owner`, in `access/test_teams.py`.
