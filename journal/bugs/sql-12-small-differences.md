# Small differences from PostgreSQL

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** Patterns with both lazy and greedy quantifiers matched other text, and `\s` missed the vertical tab. `statement_timestamp()`
  stood still in a block. A window function counted the rows of a `generate_series` beside it. A jsonb path did not take `+1`. An infinite `RANGE`
  offset emptied a frame. `READ ONLY` could be lifted after a query.
- **Cause.** Each had its own. For patterns, any lazy quantifier, even `*?` in brackets, switched RE2 to its first match.
- **Fix.** Patterns are parsed, and their first quantifier decides between the longest and the shortest match, as in PostgreSQL. RE2 has no shortest
  match, and its first with all quantifiers lazy is not always that (`x??(xab)??a` in `xaba`), so the end is found by bisection. Refusing RE2's own
  syntax, as PostgreSQL does, was tried and undone: stored views may have it. The others follow PostgreSQL's rules. `approx_count_distinct` over jsonb
  was mended with the hash of views' keys.
- **Cost.** A lazy pattern takes about three passes over its match, not one.
- **Test.** `tests/sql/standard/edges.sql`, `test_random_regular_expressions_agree`, and the last three exchanges of `tests/sql/test_protocol.py`.
