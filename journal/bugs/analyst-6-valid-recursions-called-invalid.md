# Valid recursive queries were called invalid

- **Found by** a model tester that had not written the code.
- **How it showed.** `EXCEPT`, `INTERSECT` and an inner `WITH` in the step gave `42P19`, where PostgreSQL answers.
- **Cause.** Mentions are counted in the plan, where PostgreSQL counts them in the text.
- **Fix.** The two agree for a plain `SELECT`. For any other step the refusal is `0A000`.
- **Test.** `tests/sql/streams/refusals.sql`.
