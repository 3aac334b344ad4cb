# A view's stored array of percentiles was sorted as text

- **Found by** a model tester that had not written the code.
- **How it showed.** `ORDER BY` over the view put `{10}` before `{9}`. Over its query that was refused.
- **Cause.** The check traced a value back only within the statement's plan.
- **Fix.** A materialized view's plan tells which of its columns hold such a text, also through the keys of a view on a view, and the same check refuses them.
- **Test.** `tests/sql/streams/refusals.sql`.
