# Finals waited for a new leader to read all open records

- **Found by** a model tester under load.
- **How it showed.** Killing or restarting a node stopped finals for 8 to 19 s.
- **Cause.** A seal needs one pane, but waited for the first reading of all open ones, which had the same cache entry.
- **Fix.** After 400 ms a seal reads its own records into an entry of its own. Refreshes prefer the entry that has read, or is reading, everything; by the
  old order each would have begun anew on the seal's. Slow later fills are still waited for: reading twice would only deepen an overload. A simulated test was
  tried first and could not fail, since the simulation has one queue for all workers.
- **Cost.** The panes that close during that first reading are read twice.
- **Test.** `test_a_new_leader_seals_before_it_has_read_all_open_records`. With the wait set to nothing, the window tests passed too.
