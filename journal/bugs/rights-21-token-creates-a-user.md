# A token could create a user without a password

**Found by** a model, testing 0.5.0.

**How it showed.** `CREATE ROLE eve SUPERUSER` succeeded with a token.

**Cause.** Only setting a password was refused.

**Fix.** Creating is refused too.

**Cost.** Scripts need a password to create roles.

**Test.** `tests/access/test_effects.py::test_a_token_creates_no_user_without_a_password`, which fails on 0.5.0.
