# Backdated changes of a dimension stopped retention

- **Found by** a model, testing 0.5.0.
- **How it showed.** With one row amended every 10 s, no record ever expired, and `retention_held_by` was NULL.
- **Cause.** Each change reached the oldest record, and held it for subscribers for another 20 s. Only erasures said which time had been due when they were made.
- **Fix.** Changes of both kinds of dimension say so too. Roll-ups wait only for the changes that came before the records were found due. See [The boundary of retention](../retention-boundary.md).
- **Cost.** A subscriber of a plain view may not get the restatement of a window that was already past the retention when it changed.
- **Test.** test_records_expire_under_constant_changes_that_reach_them_or_warn.
