# A user with a right to a view alone was told that there is none

**Found by** a model tester of the console.

**How it showed.** The console said "There is no view yet".

**Cause.** Views were listed under tables, and only readable tables were listed.

**Fix.** The tables of readable views are listed too. Their own panels say that the user may not read them.

**Cost.** None.

**Tests.** `test_a_right_to_a_view_alone_shows_it` in `tests/clients/test_console.py`.
