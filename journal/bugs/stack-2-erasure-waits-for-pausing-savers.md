# An erasure that cut a stacked window waited for savers that were pausing

- **Found by** the seeded test of roll-ups against a model, which ran out of time.
- **How it showed.** `erase` with a `before` in expired time took 11 or 22 s under stacked roll-ups.
- **Cause.** The call waits until the cut windows are saved again. A saver that had put off a batch slept for 10 s, though it was asked for it.
  And only the stacked roll-up was asked, which saves nothing before its source has. That one's pause can grow to an hour under constant changes.
- **Fix.** A saver stops waiting once a restatement is wanted, which also serves `VACUUM`. The call asks the sources first.
- **Cost.** Such a call makes the sources save a batch early. The slowest erasure of four seeds now takes 1.4 s.
- **Test.** test_reads_subscribers_and_a_restore_equal_the_model makes such calls, but does not time them.
