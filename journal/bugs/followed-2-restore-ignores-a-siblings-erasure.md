# A restore brought back a key that was erased from a sibling copy

- **Found by** a model, testing real nodes.
- **How it showed.** A table was rolled back twice from one backup by `restore --as`, `DROP` and `RENAME`. A key was erased, and a backup from between the two had it again.
- **Cause.** Only descendants of the restored table counted as its copies. But a sibling or an ancestor can take a table's place just as well.
- **Fix.** Every other table with the same erasure secret is asked about, which deletes the rules of descent.
- **Cost.** Restoring a copy needs `--erasures-of-copies` if its original has erased further keys since.
- **Test.** `test_so_it_is_for_another_copy_that_has_taken_the_copys_place`, and `test_a_table_that_takes_a_former_copys_name_is_still_itself` for an ancestor.
