# An `UPDATE` of a very large record ended in `40003` without a fault

- **Found by** a model, testing 0.5.0.
- **How it showed.** Seen once at 15 MB. That did not repeat, but any whose old and new values passed 32 MiB did so every time.
- **Cause.** Only the leader checked the size of a request, and by then others might have been applied.
- **Fix.** The statement checks it beforehand, and fails with `54000`. SQL [no longer stores](sizes-1-sql-stored-oversized-records.md) such records.
- **Cost.** None.
- **Test.** `test_a_record_that_is_too_large_to_edit_refuses_an_update_whole`, seen to fail on 0.5.0.
