# A restore without a lease did not say so

- **Found by** a model, reading 0.5.0.
- **How it showed.** With credentials that only get and list, `--keep` can delete the files that a restore is reading.
- **Cause.** Such a restore cannot write anything that `--keep` would see.
- **Fix.** None can keep the files. The restore says so at the start, and [starts over if it can](restores-lease-keep-under-a-read-only-restore.md).
- **Cost.** None.
- **Test.** test_a_restore_that_may_only_read_says_that_it_has_no_lease.
