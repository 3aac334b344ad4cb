# Grouping sets took equal values for one key

**Found by** comparing with PostgreSQL.

**How it showed.** `SELECT site a, site b ... GROUP BY GROUPING SETS (a, b)` filled both columns in every row. PostgreSQL leaves one NULL.

**Cause.** Keys were known by their simplified expressions. That is right for a plain `GROUP BY`, but a key of grouping sets turns NULL by itself.
Generated queries then showed more of the kind. Under `ROLLUP (a IS NULL, a)`, `a IS NOT NULL` was computed from the first key, since it is simplified to
`NOT (a IS NULL)`. So was `nullif(a, 1)` from the key `a = 1`, and a sum with a `bigint` from the key `a::bigint`.

**Fix.** Each computed or repeated key gets a stand-in column, and the select list is bound again. A part of the query is that key only if it is written alike.
A first fix separated only the aliases, and left the other cases.

**Cost.** A key that is written in two ways is refused: PostgreSQL takes `a::int8` and `a::bigint` for one key, but `t` and `t::varchar` for two.
`GROUPING()` of a value with two aliases is refused too.

**What still differs** comes from PostgreSQL 15's own rewriting, and Millrace keeps the standard's answer. PostgreSQL sorts, partitions and removes duplicates by only one of two aliases, and
not at all by a key that `WHERE` sets equal to a constant. If both `a` and a comparison of it are keys, it takes `NOT a = 1` for `a <> 1`, and finds `a >= 1` inside a `BETWEEN`.

**Tests.** `tests/sql/standard/aggregates.sql` and `tests/sql/streams/refusals.sql`.

**The oracle was wrong.** PostgreSQL 18.6 gives Millrace's answer to the negated key, unlike 15.20. `test_a_negated_key_of_grouping_sets_is_computed_from_that_key` asserts it. Two related queries still differ there, and Millrace follows the standard.
