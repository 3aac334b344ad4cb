# A widened restatement was suspected of hiding late records (not a fault)

- **Found by** a model tester's reading of the fix for [K26](K26-header-grows-with-restatements.md).
- **How it showed.** It did not. The period that is noted as moved is widened without a look at rows set aside before the partition's cutoff for those, and that cutoff was thought to
  step back when a retention is lengthened.
- **Cause.** Only the clock's `expiring_before` steps back. A partition's header keeps the greatest that it has seen (`Leader::follow_clock`), deletes the rows before it, and every reader of
  rows set aside starts there. A row that arrives later is past the entry's `set_aside_through`. So the widened period hides no row that could have been read.
- **Fix.** None is needed.
- **Cost.** None.
- **Test.** `test_late_records_beside_restated_periods_stay_aside` covers the widening, but not a change of retention.
