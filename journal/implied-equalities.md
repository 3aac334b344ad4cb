# Joins on equalities that are only implied

A tester joined 60,000 rows with 1.9 million on `a IS NOT DISTINCT FROM b`, and it ran past 20 s. Only a plain `=` became a key, so the join compared every pair.
So did the spelling that ORMs write, `a = b OR (a IS NULL AND b IS NULL)`, and `(k AND x) OR (k AND y)`. A correlated subquery ran once for each outer value.

| option | verdict |
|---|---|
| A flag on each key, which says that its NULLs match | Not built. It changes what nodes send, and each user of the keys must heed it: the index, the spill, the seeks and the joins inside partitions |
| Rewrite the condition into plain equalities in the planner | Not built. The rewrite must be exact, and keep the order in which terms guard others against errors |
| **Keep the condition, and hash by what it implies** | Built. A join already had tentative keys, which are dropped if they fail. No plan or message changes |

Where NULLs match, the keys are `coalesce(a, filler)` and `a IS NULL`. The second keeps the NULLs apart from the rows that really have the filler.
A correlated subquery with such a term now runs for many outer values at once, as the same join.

A join of 300,000 rows with as many, and the same as `EXISTS`, take 0.1 to 0.2 s together. Before, each was cancelled after 10 s.

What it does not do: a scan cannot seek by these keys, two large tables are not joined inside their partitions by them, and `EXPLAIN` shows the condition but no keys.
