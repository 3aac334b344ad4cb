# An `UPDATE` or `DELETE` read its own changes

- **Found by** a model, testing 0.5.0.
- **How it showed.** `SET kwh = kwh - (SELECT min(kwh) FROM r)` took 0, not 100, from records whose `note` another session was writing.
- **Cause.** The whole plan ran again for stale records.
- **Fix.** Only the record is read again. See [judging again](../judging-again.md).
- **Cost.** Each change carries the joined values that it used. Two rare kinds of statement fail where they would have to look again.
- **Test.** `tests/sql/test_concurrent_changes.py`, seen to fail on 0.5.0.
