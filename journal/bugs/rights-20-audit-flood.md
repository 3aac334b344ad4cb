# Any login could push out other users' audit rows

**Found by** a model, testing 0.5.0.

**How it showed.** `DROP VIEW IF EXISTS` of made-up names removed a table administrator's `DROP TABLE` in 2 s.

**Cause.** A full section dropped its oldest rows, whoever had filled it.

**Fix.** It takes from [the user with the most](../rights-by-effect.md).

**Cost.** Each user has files of their own. The rows of 0.5.0 count as those of one user.

**Test.** `tests/access/test_whole_audit_log.py::test_a_user_without_rights_pushes_out_no_row_of_another`, which fails on 0.5.0.
