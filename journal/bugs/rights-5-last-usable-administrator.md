# The last administrator who could log in was dropped

**Found by** a model, testing 0.5.0.

**How it showed.** `DROP USER root` succeeded while the other administrator was under `NOLOGIN`.

**Cause.** The check for drops and revocations counted locked users.

**Fix.** Every commit must leave an administrator who can log in, if there was one.

**Cost.** None.

**Test.** `tests/access/test_effects.py::test_an_administrator_who_can_log_in_remains`, which fails on 0.5.0.
