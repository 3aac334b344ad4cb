# A saved record never reached a publication

- **Found by** a model that changed the retention of a published table. The simulation had found it before, and its check had been [relaxed](sim-12-check-of-a-cut-window.md).
- **How it showed.** Retention had cut into an hour, and was then lengthened. A late record in the rest of that hour was `saved`, but the webhook's window lacked it, and the publication stayed `running`. A `DELETE` there was missed too.
- **Cause.** A window that has lost records cannot be computed again. A roll-up made the table refuse changes of such a window, and a publication did not.
- **Fix.** The table refuses them for a published window too: a record is `expired`, and an edit fails with `55000`. A window that was cut before the publication came is not refused, since it was never sent. See [the table of holds](../table-of-holds.md).
- **Test.** `test_a_longer_retention_does_not_reopen_a_published_window_that_was_cut`. The simulation's check is strict again, and the fault run's clerk aims at the cut hour and expects those outcomes. Its retention used to end a minute into an hour, which seldom left a record there, and now ends after twenty.
