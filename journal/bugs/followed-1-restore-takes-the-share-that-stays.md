# A restore took the next customer's share from a roll-up

- **Found by** a model, testing real nodes.
- **How it showed.** A roll-up by the key was dropped, the key was erased up to noon of a day without records, and the roll-up was restored. The key's row of that day was gone, without a word.
- **Cause.** The restore blanked every window that a later erasure cuts. It assumed that `erase` would have refused if the key had a row there.
- **Fix.** It fails if the key has a row in such a window, unless it has `--doubtful-rows`. A node of this release does so for any command and in any layout.
- **Cost.** The refusal comes only when the roll-up is copied, so its table has been copied in vain.
- **Test.** `test_a_restore_asks_about_a_saved_window_that_an_erasure_cuts` and `LaterErasures.LeaveACutWindowThatWasBackedUpBeforeThemToTheOperator`.
