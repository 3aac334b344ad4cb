# A `RANGE` frame of days or months had other rows than PostgreSQL's

- **Found by** a model tester of the clients.
- **How it showed.** `RANGE '1 month' PRECEDING` counted 60 rows where PostgreSQL counts 59, at the end of March. `'1 day'` differed likewise where clocks
  change.
- **Cause.** A later time less a month can be an earlier time. Each row's edge was found by its own value, while PostgreSQL only moves edges forward.
- **Fix.** An edge stays at the furthest that its partition has reached. The old answer followed from the frame's definition too, but the manual promises
  PostgreSQL's.
- **Cost.** One more pass over the edges of such frames.
- **Test.** `tests/sql/standard/window_functions.sql`, seen to fail.
