# `--keep` can make a restore with read-only credentials fail (open)

- **Found by** a model, reviewing the fixes for 0.5.1.
- **How it shows.** A backup with `--keep 1` runs while another cluster restores the one before it. The restore ends with "the backup's object ... is missing".
- **Cause.** A restore protects its backup by writing a lease, which such credentials cannot do. It says so when it begins.
- **Fix.** None, so it is open.
- **Test.** `test_keep_spares_the_backup_of_a_restore_that_may_only_read` is expected to fail.
