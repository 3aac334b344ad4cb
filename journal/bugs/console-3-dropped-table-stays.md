# A dropped table's finals stayed on the chart

**Found by** a model tester of the console.

**How it showed.** The table and its view were dropped and made again in one request.

**Cause.** The console knew a view by its name and columns.

**Fix.** `/v1/views` has an `id`, which includes the cluster's. The console also forgets its windows when its cursor is refused.

**Cost.** None.

**Tests.** `test_a_table_that_is_made_anew_has_none_of_the_old_windows` in `tests/clients/test_console.py`.
