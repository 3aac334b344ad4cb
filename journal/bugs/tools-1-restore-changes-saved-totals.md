# A restore changed saved totals after an erasure

- **Found by** a model, testing 0.5.0.
- **How it showed.** Totals on a roll-up by meter were 240, and 216 after a restore, still `final`.
- **Cause.** The restore computed every window again whose source still had its windows. Those lacked the erased meter.
- **Fix.** It keeps the totals that had lost records, were saved and lacked no change, and tells the clock that they are saved. No saver starts before that.
- **Cost.** A number for each roll-up in a backup of layout 7. An older backup does not say which changes were saved, so the fence of the saved windows stands in if a key was erased. That is one batch too far if the backup met the saver at work.
  At first such a backup's totals were computed again from the first that was ever restated, which left the bug in any table that had had a late record.
- **Test.** test_saved_totals_keep_an_erased_share_through_a_restore, also with a backup of 0.5.0's nodes.
