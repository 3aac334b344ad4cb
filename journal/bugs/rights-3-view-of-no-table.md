# A view of no table was open to every login

**Found by** a model, testing 0.5.0.

**How it showed.** A user without grants read a view of `VALUES`, also after `REVOKE`.

**Cause.** Whoever may read all sources may read the view, and there were none.

**Fix.** Such a view needs a grant. Logged changes of layout 6 are still judged by the old rule.

**Cost.** Its readers need a grant at the upgrade.

**Test.** `tests/access/test_leaks.py::test_a_view_of_no_table_needs_a_grant`, which fails on 0.5.0.
