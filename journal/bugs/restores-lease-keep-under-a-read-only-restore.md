# `--keep` can make a restore with read-only credentials fail (open)

- **Found by** a model, reviewing the fixes for 0.5.1.
- **How it shows.** A backup with `--keep 1` runs while another cluster restores the one before it. The restore ends with "the backup's object ... is missing".
- **Cause.** A restore protects its backup by writing a lease, which such credentials cannot do. It says so when it begins.
- **Fix.** A restore of the newest backup starts over with the one that is now newest, which `--keep` always leaves. It gives up at the third start.
- **Open** if `--backup` names the one that is removed. The error now says so. The two commands share only the location, and one cannot write there. So `--keep` sees the same with and without the restore, and must remove the backup in the second case.
  Any delay before deleting is shorter than some restore, and keeps erased bytes for longer.
- **Test.** `test_a_restore_that_may_only_read_outlasts_keep`, whose case with a name is expected to fail.
