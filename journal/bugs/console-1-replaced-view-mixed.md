# The console mixed the results of a view's old and new query

**Found by** a model tester of the console.

**How it showed.** After `CREATE OR REPLACE`, 26 of 30 finals on the chart differed from SQL until a reload.

**Cause.** A subscription sends no final again, and `/v1/views` had nothing that changed with the query.

**Fix.** `/v1/views` has `query_id`. When it changes, the console reads the chart again and says so.

**Cost.** The old finals stay until the next poll, usually within 3 s.

**Tests.** `test_a_replaced_view_is_read_again` in `tests/clients/test_console.py`.
