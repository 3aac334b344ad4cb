# An interrupted restatement changed a final without saying so

- **Found by** a model's reading of the code, as delivery-3, and by a model tester of the core.
- **How it showed.** All nodes stopped for a minute just after a late record was moved. A query then counted it, and a subscriber never got its window as `restated`.
- **Cause.** The second try found the record older than the retention, so it was answered `expired` without a lookup, and since [core-22](core-22-expired-late-record-ends-cursors.md)
  that meant that it had not been moved. A long window was still keeping it stored.
- **Fix.** After an interruption, which the partition's header shows, expired records count as changed too.
- **Cost.** Such a restatement may send a window that is as it was, or end a cursor with `72000` for a record that it never moved.
- **Test.** `InterruptedAfterMilliseconds.ARecordThatIsTooOldAtTheSecondTryIsRestatedIfTheFirstMovedIt`, which was seen to fail first.
