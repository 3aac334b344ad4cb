# A destination missed an erasure of a saved window that then expired

- **Found by** reading, while fixing [sim-10](sim-10-destination-misses-a-change.md). A test shows it in 0.5.1 too.
- **How it showed.** A published roll-up by the key has a window whose records went long ago. A key is erased from it while the publication is disabled or failing, and the window passes the roll-up's own retention before that is sent. The destination kept the key's row, and the publication did not stop.
- **Cause.** Saved windows expire by the clock of their own table, which knew no publication. They waited only for as long as their records were kept.
- **Fix.** That clock now has a hold for each publication that shows its windows, which keeps them all [while it lacks an erasure](../erasures-hold-saved-windows.md).
  After `hold_retention` they go anyway, and the publication stops if an unsent erasure may have changed one. This takes effect at `--finalize`, since a sender of 0.5.1 releases nothing.
- **Not chosen.** Stopping whenever a changed saved window is gone would stop healthy publications, since steady erasures always meet some window's end. The history of erasures cannot time a hold, since it keeps only three entries.
  A hold that counts in the windows' own times would be used up at once when a monthly view lets go of a month of its source.
- **The first fix was not enough.** The sender released due windows after three rounds, so the destination could miss an erasure of the last round. Now new erasures wait for it to catch up.
- **Tests.** ExpiringWindows.ADestinationGetsEveryErasureThatItsViewHasShown, the three tests of saved windows in `publications/test_expiring_windows.py`, and `SavedWindowsCutoffTest`.
- **Since then** no published saved window expires in layout 7, which `test_before_finalizing_a_published_saved_window_stays` holds. See [the decision](../nothing-on-a-guess.md#before-finalizing).
- **At `--finalize`** that hold ended, and an erasure from before it that was still unsent had none. Now the node that finalizes holds those windows as a statement does, and tells their clocks of the last erasure before it lets go (`node/early_erasures.h`). `test_and_it_stays_afterwards_until_an_erasure_from_before_is_sent` fails without that.
  Refusing to finalize until publications have caught up was the other option, but an erasure could still come in between.
- **Left.** If that node fails in the moment between the change and its word to the clocks, its hold lapses after a minute.
