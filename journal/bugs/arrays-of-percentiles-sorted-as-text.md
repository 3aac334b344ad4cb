# Arrays of percentiles were sorted as text

- **Found by** a model that had not written the code, by comparing with other systems. No release had it.
- **How it showed.** `ORDER BY percentile_cont(ARRAY[...]) ...` put `{10}` before `{9}`, `max` chose by the same order, and `jsonb_build_object` made a string of the array.
- **Fix.** Those uses are refused, also through subqueries and `WITH`. A type for arrays would mend it wholly, and would let drivers give a list where they now give a string. A materialized view's stored array is ordinary text.
- **Tests.** `sql/streams/refusals.sql`.
