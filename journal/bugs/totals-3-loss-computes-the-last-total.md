# An accepted loss takes an erased share from the last expired total (open)

- **Found by** a model tester, as a remainder of [totals-1](totals-1-last-expired-total-loses-a-share.md). 0.5.0 does the same.
- **How it showed.** A total of 2 had lost all its records, and stayed 2 after an erasure. After `recover --accept-loss` it was 1.
- **Cause.** A loss counts as a change of all records from the cutoff on. That withdraws the clock's note that the total has none, and readers and savers compute it again from a source that lacks the key.
- **Fix.** None yet.
- **Test.** test_so_it_does_after_an_accepted_loss, which is expected to fail.
