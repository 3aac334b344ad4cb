# A one-line SELECT froze its node

- **Found by** a model tester of SQL.
- **How it showed.** `SELECT regexp_count(repeat('a', 1000000), 'a.*b|a')` outlasted its timeout, and the node answered nobody.
- **Cause.** Constants were folded on the event loop, at any cost. `VALUES`, `LIMIT`, a series' bounds, the arguments of `EXECUTE` and `CALL`, a join's keys
  and a correlated subquery's outer values were computed there too.
- **Fix.** Evaluation notes its work. Folding gives up on a costly call, which is then computed once a batch. The other places try on the loop for about a
  millisecond, and start again on a worker. Searching for a substring takes linear time. One search by a regular expression cannot be interrupted, so it has a limit.
- **Cost.** A count for each row of a function on strings. A constant that is costly, or 16 KiB longer than its arguments, prunes no scan. Limits on regular expressions and on templates for times.
- **Test.** `test_a_timeout_stops_a_slow_expression`, in eleven forms.
