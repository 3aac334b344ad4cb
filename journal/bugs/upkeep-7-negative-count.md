# A roll-up showed an erased key with a negative count

- **Found by** a model, testing 0.5.0.
- **How it showed.** A meter sent a late record and was erased. Reads gave it a count of -5, and subscribers kept that.
- **Cause.** The saved row was blanked at once, and the unsaved changes were then applied to nothing.
- **Fix.** Windows that will be restated are not blanked. And a group that has lost records but has no saved row is read again.
- **Cost.** None.
- **Test.** test_a_late_record_that_is_not_yet_saved_leaves_no_row_of_an_erased_key.
