# A view was committed after its right had been revoked

**Found by** a model, testing 0.5.0.

**How it showed.** `COMMIT` succeeded after `REVOKE CREATE` or `REVOKE admin`.

**Cause.** Three checks ran only with the statement.

**Fix.** Two of them now go by the commit's effect. That of a long window is noted in its authority.

**Cost.** None.

**Test.** `tests/access/test_effects.py::test_a_view_needs_its_rights_at_the_commit`, which fails on 0.5.0.
