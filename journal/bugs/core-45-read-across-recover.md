# A read of a roll-up that waited across recover lacked windows

- **Found by** a model tester of the core.
- **How it showed.** A `SELECT` was waiting for the partition with the saved windows when `recover --accept-loss` resumed it on a replica that had missed them.
  It gave 0 of 40 windows and no warning, though the table had all its records.
- **Cause.** The reader went by the clock's marks from its start, and believed an empty answer. It also took the saved windows for current while a loss was announced and not yet done.
- **Fix.** After each stretch of saved windows it looks for a newer loss in its node's running copy of the clock, and then reads the marks again. That alone failed on a node that heard
  the resumed partition before the clock. So the partition's answer also names the last term in which it gave replicas up. A loss is announced before its partitions resume, so a
  reader that meets such a term asks the clock once more. If the clock does not answer, and during a loss, windows that have their records are recomputed.
- **Cost.** Such a read may end in `57P03`. Once a roll-up has had a loss, each read of its saved windows takes one more call to the clock, or a scan while that is down.
  A field in the answer, within protocol 5.
- **Test.** `test_a_read_that_waits_across_an_accepted_loss_has_every_whole_window`, and `CutFromTheClock` in simulation. Both were seen to fail first.
