# A restore erased keys that had been erased only in a copy of the table

- **Found by** a model, reading the restore's code.
- **How it showed.** A table was restored beside itself with `--as`, and a key was erased in the copy. The original was dropped and restored, and lacked that key. 0.5.0 did that only if a later backup had the copy and not the original.
- **Cause.** A table that was restored and then renamed is known only by its secret. So where the table itself was missing, any other with its secret stood for it.
- **The fix of 0.5.1.** A restore gives each new table the names of the others with its secret, in the cluster and in the backup. It stands for none of those until it is renamed to one. `--finalize` does the same for the copies that the cluster has then.
  A first fix went by what the restored backup has. That missed a copy that was made later, and caused [tops-2](tops-2-name-of-a-former-copy.md).
- **Not chosen.** Marking every `--as` would be simpler. But a copy of a table that is gone has taken its place, and 0.5.0 applies its erasures. Noting the survivors at the drop would not follow a copy into another cluster.
  Marking the older table too would let an interrupted restore cut a renamed successor off. For the same reason, an unfinished table no longer counts as the table itself.
- **What that left.** A copy beside a table that has been renamed knows only its new name, so it still stands for the table in a backup from before that.
  Giving the copy the backup's name too was built. A model tester then got an erased key back in two ways: by renaming the copy to the table's new name, and with two copies of a dropped table.
- **Fix.** A table has [an identity that restores keep](../restores-refuse-or-wait.md), and names no longer matter. If only a copy knows of an erasure, the operator says whether it counts.
- **Cost.** Eight bytes in a restored table's definition, and eight for each copy that it descends from.
- **Test.** test_the_operator_says_whether_an_erasure_in_a_copy_counts and the three after it, and test_an_erasure_in_a_copy_spares_the_table_that_the_backup_has_beside_it.
