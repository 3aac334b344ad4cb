# A restore took an erased share from the last expired total

- **Found by** a model, as two remainders of [totals-1](totals-1-last-expired-total-loses-a-share.md). A model tester met the second.
- **How it showed.** The cluster had totals of 15, 15 and 15, and the restore of a backup from before an erasure had 15, 15 and 7. That backup was made on full disks, or at layout 6.
- **Cause.** Only the clock's note says that the total in which the cutoff lies has no record left. Full disks cannot log it, and layout 6 has none.
- **Fix.** On full disks the backup still searches, and judges by what it found as the clock would.
  For a backup of layout 6, each node searches its image before it applies the later erasures. Searching the restored table would be simpler, but would keep the share of a key that had the total's last records.
- **Cost.** The restore of such a backup reads the times of one total's records, if it applies a later erasure. It starts over if a node's answer is lost. A cluster that is not finalized does not search.
- **Test.** test_so_does_one_in_a_backup_of_full_disks and test_so_does_one_in_a_backup_of_the_previous_release.
