# After an accepted loss, the next backup hid an erasure

- **Found by** a model, testing 0.5.0.
- **How it showed.** A restore of the first backup had an erased key, which the second knew of and the third had lost. From reading, another backup's missing receipts also failed a sound one's restore.
- **Cause.** Only the newest backup of each table gave receipts.
- **Fix.** All later backups count, and the same cluster's earlier ones. For each stretch of a partition's log between two losses, the restore takes the sound file that reaches furthest, and reports those that it cannot read.
- **Cost.** The command reads every backup's catalog, and the chosen receipts.
- **Test.** test_a_backup_after_a_loss_hides_no_erasure, and test_another_backups_missing_receipts_are_reported.
