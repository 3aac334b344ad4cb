# `GREATEST` and `LEAST` ordered jsonb as text

- **Found by** a model tester of the clients.
- **How it showed.** The greatest of 9, 10 and 230 was 9.
- **Cause.** Comparisons and sorts refuse jsonb, but these two took any type.
- **Fix.** They refuse it with `0A000`. Percentiles, windows, rows and `ANY` were tried, and already did. A stored materialized view goes on as it was, and
  `old_meanings` names it.
- **Cost.** A plain view that does this fails until it casts its values.
- **Test.** `tests/sql/streams/refusals.sql` and `OldMeanings.IncludeAnOrderOfJsonb`. The failure was seen on real processes.
