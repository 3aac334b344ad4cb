# The last total whose records have expired loses an erased key's share (open)

- **Found by** a model, running the case of tools-1 again.
- **How it shows.** All the records of two days had expired. After an erasure the first day's total was still 240, and the second's 216. 0.5.0 kept both, as the guide says.
- **Cause.** A total stays if it ends by the table's cutoff, which is just past the newest deleted record. So the window that holds that record counts as if it had more, until a record of the next one goes.
- **Fix.** None has been tried. `Cutoff::pass_windows_of_stacks` could pass such a window once all of it is due, and not wait for its source's retention.
  Its remaining time would then stay closed after a longer retention, which a test forbids. The other way is a second boundary in the clock's log, which backups would need too.
  The fault run's model goes by the cutoff as well, and must change with the fix.
- **Test.** `tests/erasure/test_expired_totals.py`, expected to fail.
