# The query log kept the bare values of SET

**Found by** a tester who had not written the code, before any release had the query log.

**How it showed.** `SET application_name = word` was logged as it stood, since the grammar takes a name for a string there.

**Fix.** In `SET`, also within `ALTER ROLE` and `ALTER SYSTEM`, all words after `=`, `TO` or `ZONE` but `DEFAULT` count as constants.
Bare words in a list of options stay, such as `event_time = ts` or `FORMAT csv`. They name columns or choices.

**Tests.** `QueryLog.KeepsNoConstantAndNoComment` and `test_the_log_has_each_statement_of_every_node_without_constants`.
