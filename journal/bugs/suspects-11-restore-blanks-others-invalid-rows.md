# A restore blanked other keys' invalid rows

- **Found by** a model, testing real nodes.
- **How it showed.** After a backup and the erasure of meter 7, meter 9's invalid row was restored without its text.
- **Cause.** Invalid rows lie in any partition, and each had only its own receipts. So all lost their text after any erasure.
- **Fix.** Each partition gets eight bytes for every key that was erased later, and judges a row by its stored key. A row without one fails the restore, unless it has `--doubtful-rows`. See [the decision](../nothing-on-a-guess.md).
- **Cost.** 8 MB in each partition's request for a million keys. The command reads the receipts of all partitions, where it stopped at the first erasure.
- **Test.** `test_a_restore_leaves_out_the_text_of_an_erased_keys_invalid_rows`, `test_a_restore_asks_about_invalid_rows_without_a_key` and `LaterErasures.TakeOnlyTheInvalidRowsOfTheirKeys`.
