# A read of a roll-up that waited across recover lacked windows

- **Found by** a model tester of the core.
- **How it showed.** A `SELECT` was waiting for the partition with the saved windows when `recover --accept-loss` resumed it on a replica that had missed them.
  It gave 0 of 40 windows and no warning, though the table had all its records.
- **Cause.** The reader went by the clock's marks from its start, and believed an empty answer. It also took the saved windows for current while a loss was announced and not yet done.
- **Fix.** After each stretch of saved windows it looks for a newer loss in its node's running copy of the clock, and then reads the marks again. A loss is announced before its
  partitions resume. Asking the clock itself each time would add 6 s to every stretch while that is down, so a node that hears the resumed partition before the clock's
  earlier news can still miss it. During a loss, windows that have their records are recomputed.
- **Cost.** Such a read may end in `57P03`.
- **Test.** `test_a_read_that_waits_across_an_accepted_loss_has_every_whole_window`, which was seen to fail first. `CutFromTheClock` shows what is left in simulation and is
  expected to fail: it reads 0 of 40 windows, and all 40 without the cut.
