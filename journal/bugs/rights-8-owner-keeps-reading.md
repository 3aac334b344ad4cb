# An owner read a revoked dimension through her view

**Found by** a model, testing 0.5.0.

**How it showed.** She added a join to a view that her role had been granted, and kept reading after the `REVOKE`.

**Cause.** An owner who replaced a materialized view did not become its author. Nor did grants on plain views above it look at its authors.

**Fix.** She does, and they do.

**Cost.** Views that 0.5.0 replaced are not marked, since nothing tells them from an administrator's replacement. The changelog says how to find them.

**Test.** `tests/access/test_leaks.py::test_a_view_that_its_owner_replaced_passes_on_only_what_she_may_read`, which fails on 0.5.0.
