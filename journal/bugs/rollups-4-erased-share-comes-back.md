# An erased share came back when its records expired

- **Found by** a model, testing 0.5.0.
- **How it showed.** A meter was erased without a warning just before its records expired, and a roll-up by customer lacked it. A moment later 28 of its 30 days were back.
- **Cause.** Retention did not wait for a change of records that were already due, though reads and the warning counted on it.
- **Fix.** An erasure holds retention, and is judged by [one boundary](../retention-boundary.md).
- **Cost.** Due records wait until the erasure is saved.
- **Test.** test_an_erased_share_stays_out_of_windows_whose_records_expire_just_afterwards.
