# An accepted loss takes an erased share from the last expired total (open)

- **Found by** a model tester, as a remainder of [totals-1](totals-1-last-expired-total-loses-a-share.md). 0.5.0 does the same.
- **How it showed.** A total of 2 had lost all its records, and stayed 2 after an erasure. After `recover --accept-loss` it was 1.
- **Cause.** A loss counts as a change of all records from the cutoff on. That withdraws the clock's note that the total has none, and readers and savers compute it again from a source that lacks the key.
- **An attempt.** Three lines keep the total at 2 in the test's case. `Restatements::finish` leaves the loss's own change out of `refilling`, and `save_after_loss` and the reader keep to `unsettled_ends`.
  It was taken out again, for two new wrong answers that were found by reading and not run. A loss can undo the `DELETE` of the total's last record, and can take the saved total back to before a correction. The total would then stay stale for good, where it is now computed again.
- **What a fix needs.** Readers and the saver must search for a record after a loss, and compare the saved window's head with the clock's mark. The clock needs a way to withdraw its note by that search.
  Even then, a clock that has lost the note cannot tell a total whose records expired from one whose records the loss took.
- **Test.** test_so_it_does_after_an_accepted_loss, which is expected to fail.
