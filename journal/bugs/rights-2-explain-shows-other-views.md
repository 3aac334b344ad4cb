# EXPLAIN showed the conditions of hidden views

**Found by** a model, testing 0.5.0.

**How it showed.** `EXPLAIN` of a granted view printed a customer's name from another view of its pane set. Plans also had the conditions of plain views under a granted one.

**Cause.** Explaining took no user.

**Fix.** A pane set shows only names unless the user may read all views of its table. A plan over a hidden plain view is not shown.

**Cost.** Such users learn less of their plans.

**Test.** `tests/access/test_leaks.py::test_explain_shows_no_query_that_the_user_may_not_read`, which fails on 0.5.0.
