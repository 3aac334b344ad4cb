# The last total whose records had expired lost an erased key's share

- **Found by** a model, running the case of tools-1 again.
- **How it showed.** All the records of two days had expired. After an erasure the first day's total was still 240, and the second's 216. 0.5.0 kept both, as the guide says.
- **Cause.** A total stayed if it ended by the table's cutoff, which is just past the newest deleted record. So the window that held that record counted as if it had more.
- **Fix.** An erasure and a backup first search that window for a record. If it has none, the clock notes how far the time is empty, and the total is [settled](../settled-totals.md) like the earlier ones. A late record takes that back, and a dimension's change does not.
  Until an upgrade is finalized, a total that has lost records stays unless the key has a record in it, as in 0.5.0. A backup of layout 6 has no such note, so [its restore searches](totals-4-restore-computes-the-last-total.md).
  A tester found that a read at first missed the second of two late records in different windows of that time. An accepted loss [still has the total computed again](totals-3-loss-computes-the-last-total.md), as in 0.5.0.
  Another found that a backup failed on disks too full for the clock to log the note. It now keeps the note itself.
- **Not chosen.** Moving the cutoff to the window's end needs no second boundary. But that would close the window's remaining time for good, and cannot be done at all while that time is within the retention.
- **Cost.** The search ends at the first record that it finds. An erasure that finds none waits for one more restatement. Each change in a history has 8 more bytes.
- **Test.** `tests/erasure/test_expired_totals.py`. The fault run's model went by the cutoff too, and now goes by the records.
  If an erasure that takes a total's last records fails and is repeated, the model accepts that total with or without the expired share, since the first try may have taken them. Deleting those records beforehand failed, because retention had closed their hour.
