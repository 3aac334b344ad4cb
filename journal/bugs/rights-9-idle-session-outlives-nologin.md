# An idle session outlived NOLOGIN

**Found by** a model, testing 0.5.0.

**How it showed.** It read and deleted records after the user had been locked, given a new password and unlocked.

**Cause.** A login was checked only when a message came, and only for a present lock.

**Fix.** Idle sessions check at each change of the catalog. A lock that their node missed is [inferred](../rights-by-effect.md).

**Cost.** A new password and a revoked token together also end a session.

**Test.** `tests/access/test_leaks.py::test_nologin_ends_an_idle_session`, which fails on 0.5.0.
