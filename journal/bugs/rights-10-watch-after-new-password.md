# `millrace watch` got a reply after a new password

**Found by** a model, testing 0.5.0.

**How it showed.** It printed a final of a record that was written afterwards. It also printed control characters in a column's name.

**Cause.** The check after the wait did not know the password. Only values were made harmless.

**Fix.** It knows it, and `verify` has the same check. Names and errors are made harmless too.

**Cost.** None.

**Test.** `tests/access/test_leaks.py::test_watch_prints_no_control_character_and_nothing_after_a_new_password`, which fails on 0.5.0.
