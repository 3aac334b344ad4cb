# A destination misses an erasure of a saved window that then expires (open)

- **Found by** reading, while fixing [sim-10](sim-10-destination-misses-a-change.md). A test shows it in 0.5.1 too.
- **How it shows.** A published roll-up by the key has a window whose records went long ago. A key is erased from it while the publication is disabled or failing, and the window passes the roll-up's own retention before that is sent. The destination keeps the key's row, as it does for any window that expired earlier, and the publication does not stop.
- **Cause.** Saved windows expire by the clock of their own table, which knows no publication. They wait only for as long as their records are kept.
- **Fix.** None. Stopping whenever a changed saved window is gone would stop healthy publications, since steady erasures always meet some window's end.
  The saver could hold the saved windows from the time of the oldest unsent erasure, through `surely_due_before()`, which would cover an outage. Closing the last seconds too needs saved windows to stay on disk behind their cutoff, as records now do.
- **Test.** `test_a_publication_sends_an_erasure_of_an_expiring_saved_window_or_stops` is expected to fail.
