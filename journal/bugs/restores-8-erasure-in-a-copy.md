# A restore erased keys that had been erased only in a copy of the table

- **Found by** a model, reading the restore's code.
- **How it showed.** A table was restored beside itself with `--as`, and a key was erased in the copy. A backup then had both. Restoring the original from it left that key out, if the cluster had the copy. 0.5.0 did not do that.
- **Cause.** A table that was restored and then renamed is known only by its secret. So where the table itself was missing, any other with its secret stood for it.
- **Fix.** A table that the backup knows as another never stands for it: by its name, or in the same cluster by its id.
- **Cost.** None. A copy that was made after the backup still stands for a table that is gone, since it may have taken its place.
- **Test.** test_an_erasure_in_a_copy_spares_the_table_that_the_backup_has_beside_it.
