# A correlated subquery runs for many outer values at once

## The problem

Only a subquery whose correlated conditions were all equalities became a join. `NOT EXISTS` with a key and a range of time ran once for each outer row:
158 s, where PostgreSQL took 0.18 s. `LATERAL (... ORDER BY ts DESC LIMIT 1)` took 8.5 s for 2,000 keys, and ClickHouse 0.53 s.

## Options

| option | verdict |
|---|---|
| A rule for each shape | Each leaves a cliff next to it |
| Join the inner table with the whole outer query's distinct values, in the plan | The outer query runs twice, or is kept whole. It cannot follow `subscribe()`, or stop at a `LIMIT` |
| Run the single subqueries side by side | Each still scans |
| Rewrite the subquery for the outer values that have come so far | Built |

The outer values become the small side of a join, at the subquery's first correlated condition. Every later operator that gathers rows does so for each
value's number. So a scan seeks just those keys, and `ts > outer.ts` gives it a bound from the least of them. The batches grow from one page to 262,144 values.
The plan has only operators that 0.5.1's nodes know.

If the joined run fails, each value runs alone. That keeps the rule that an error counts only if an outer row needs it.

The first version also turned an outer value into a column where only a constant may stand, as the delimiter of `string_agg(DISTINCT ...)`. A script's test crashed on it.

## The latest row of each key

`LIMIT 1` under an order becomes `DISTINCT ON`, and so does `row_number() = 1`. Summaries already served that. Where there are none, files are read newest first, and a key that has its row is not sought in older ones.

## What it gained

| on four busy cores | before | after |
|---|--:|--:|
| That `NOT EXISTS` | 158 s | 0.05 s |
| `LATERAL` for the latest reading of 2,000 meters | 8.5 s, on other records | 5 ms |
| The same for 35,184 meters | | 38 ms |
| `row_number() = 1` over 38M readings, processor time | 0.81 s | 0.014 s |
