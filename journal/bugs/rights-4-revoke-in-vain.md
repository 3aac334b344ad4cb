# REVOKE of CREATE or a role succeeded in vain

**Found by** a model, testing 0.5.0.

**How it showed.** The user kept it through another role.

**Cause.** Only rights on relations were checked afterwards.

**Fix.** All statements that take access away go through one check, `ALTER GROUP` too.

**Cost.** None.

**Test.** `tests/access/test_effects.py::test_a_revoke_that_leaves_a_role_or_create_fails`, which fails on 0.5.0.
