# A correlated subquery took five times a node's memory

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** Over six million distinct outer values, of which 60 needed an answer, a node of 256 MiB grew to 1,384.
- **Cause.** Each outer value and its empty result were remembered, but only result rows were counted.
- **Fix.** Both are counted, so the cache is emptied in time. Rows that need no answer share one entry.
- **Cost.** With very many outer values, some are computed again sooner.
- **Test.** `test_a_correlated_subquery_over_many_values`.
