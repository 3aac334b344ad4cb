# One table's rows stayed on show under another

**Found by** a model tester of the console.

**How it showed.** With a record that was set aside open, choosing another table left its 120 rows under "nothing".

**Cause.** A panel stands still while it is being read, and did so whatever the reason for the change.

**Fix.** Choosing another table, view, window or search empties such a panel at once. A reply about the replicas of the previous table is dropped too.

**Cost.** None.

**Tests.** `test_what_is_being_read_does_not_stay_under_another_table` in `tests/clients/test_console.py`.
