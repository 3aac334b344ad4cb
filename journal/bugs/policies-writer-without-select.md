# A user without SELECT could change hidden rows

**Found by** a tester who had not written the code, before any release had row policies.

**How it showed.** A user with `write` and no `SELECT` emptied a reference table under row-level security with `TRUNCATE`, and replaced a hidden record by sending a higher version. With `SELECT` as well, both were refused.

**Cause.** Senders are spared so that enabling policies does not stop ingest, and that exception covered every right to write.

**Fix.** It covers only `INSERT`, in `State::allows`, which every port asks.

**Cost.** A sender that corrects by version needs `BYPASSRLS` or a policy `USING (true)`. Without that its corrections are set aside, like those of any sender without `UPDATE`.

**Test.** `test_a_user_who_may_not_read_changes_no_hidden_row`.
