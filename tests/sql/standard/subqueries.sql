-- Subqueries: what they see, and when they may fail.
CREATE TABLE plans (id int, period interval, rate numeric, level float8, extra jsonb);
> CREATE TABLE
INSERT INTO plans VALUES (1, '1 month', 1.0, 0, '1.0'), (2, '30 days', 1.00, '-0', '1.00');
> INSERT 0 2
CREATE TABLE q (k int, ts timestamptz, t text, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
INSERT INTO q VALUES (1, '2026-01-01', '5'), (2, '2026-01-01', 'n/a'), (3, '2026-01-01', '0');
> INSERT 0 3
CREATE TABLE v (n int);
> CREATE TABLE
INSERT INTO v VALUES (0), (5), (NULL);
> INSERT 0 3

-- Outer values that are equal, but not the same.
SELECT id, (SELECT timestamptz '2026-02-01' + period) FROM plans ORDER BY id;
> 1 | 2026-03-01 00:00:00+00
> 2 | 2026-03-03 00:00:00+00
SELECT id, count(*) FROM plans, generate_series(timestamptz '2026-01-01', '2026-12-31', period) GROUP BY id ORDER BY id;
> 1 | 12
> 2 | 13
SELECT (SELECT rate::text), (SELECT level::text), (SELECT extra::text) FROM plans ORDER BY id;
> 1.0 | 0 | 1.0
> 1.00 | -0 | 1.00

-- The elements of an array keep their own type.
SELECT r, r = ANY (ARRAY[0.1, 0.5]), r <> ALL ('{0.1,0.5}'::numeric[]), r = ANY ('{0.1,0.5}'), r IN (0.1, 0.5),
  r > ANY (ARRAY[0.1, 9::real]) FROM (VALUES (0.1::real), (0.5)) v(r) ORDER BY r;
> 0.1 | f | t | t | t | f
> 0.5 | t | f | t | t | t
SELECT 16777216::real = ANY (ARRAY[16777217, 1]), 16777217 = ANY (ARRAY[16777216::real, 1]);
> f | f

-- A lateral item sees all items to its left, also from inside a join.
SELECT (SELECT max(g) FROM (VALUES (2)) a(x), (VALUES (1)) b(y) CROSS JOIN generate_series(1, x) g) FROM (VALUES (9)) o(x);
> 2
SELECT * FROM (VALUES (1), (2)) a(x), generate_series(1, x) g JOIN (VALUES (1), (2)) b(y) ON y = g ORDER BY 1, 2;
> 1 | 1 | 1
> 2 | 1 | 1
> 2 | 2 | 2
SELECT * FROM (VALUES (1), (2)) a(x)
  LEFT JOIN ((VALUES (10)) b(y) JOIN LATERAL (SELECT x + y AS z) c ON z > 11) ON true ORDER BY x;
> 1 | NULL | NULL
> 2 | 10 | 12
SELECT * FROM (VALUES (1), (2)) a(x), (VALUES (2)) b(y) RIGHT JOIN LATERAL (SELECT x AS z) c ON y = z ORDER BY x;
> 1 | NULL | 1
> 2 | 2 | 2
SELECT * FROM (VALUES (1)) a(x), (VALUES (2)) b(x) CROSS JOIN generate_series(1, x) g;
> ERROR 42702: column reference "x" is ambiguous
SELECT (SELECT z FROM (VALUES (2)) a(x), (VALUES (1)) b(y) JOIN (SELECT x AS z) c ON x = 9) FROM (VALUES (9)) o(x);
> 9
SELECT * FROM (VALUES (1)) a(x) RIGHT JOIN ((VALUES (2)) b(y) CROSS JOIN generate_series(1, x) g) ON true;
> ERROR 42P10: a LATERAL reference needs an INNER or LEFT join
SELECT meter FROM (VALUES (7)) r(meter) WHERE EXISTS (SELECT r.*);
> 7
SELECT (SELECT r.* FROM v LIMIT 1), s.* FROM (VALUES (7)) r(meter), LATERAL (SELECT r.*, 1 AS one) s;
> 7 | 7 | 1
SELECT (SELECT nowhere.*) FROM v;
> ERROR 42P01: missing FROM-clause entry for table "nowhere"

-- CASE, COALESCE, AND, OR and FILTER guard a subquery.
SELECT CASE WHEN n <> 0 THEN (SELECT 10 / n) END FROM v ORDER BY n;
> NULL
> 2
> NULL
SELECT CASE WHEN n = 0 THEN -1 WHEN (SELECT 10 / n) = 2 THEN 1 ELSE (SELECT 1 / (n - 5)) END FROM v ORDER BY n;
> -1
> 1
> NULL
SELECT CASE WHEN n = 0 THEN (SELECT 10 / n) END FROM v;
> ERROR 22012: division by zero
SELECT n = 0 OR EXISTS (SELECT FROM q WHERE k > 10 / n), n <> 0 AND 10 / n IN (SELECT k FROM q) FROM v ORDER BY n;
> t | f
> t | t
> NULL | NULL
SELECT n FROM v WHERE n = 0 OR 2 = ALL (SELECT 10 / n) ORDER BY n;
> 0
> 5
SELECT n FROM v WHERE n <> 0 AND (SELECT 10 / n) = 2;
> 5
SELECT coalesce(n, (SELECT k FROM q)) FROM v WHERE n IS NOT NULL ORDER BY n;
> 0
> 5
SELECT coalesce(n, (SELECT k FROM q)) FROM v;
> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT count(*) FROM q WHERE k < 9 OR k = (SELECT sum(t::int) FROM q);
> 3
SELECT count(*) FROM q WHERE k < 9 OR k IN (SELECT t::int FROM q) OR EXISTS (SELECT FROM q WHERE t::int < 0);
> 3
SELECT count(*) FROM q WHERE k < 3 OR k IN (SELECT t::int FROM q);
> ERROR 22P02: invalid input syntax for type integer: "n/a"
SELECT avg((SELECT 10 / n)) FILTER (WHERE n <> 0) FROM v;
> 2.0000000000000000
SELECT CASE WHEN sum(n) > 0 THEN (SELECT 10 / n) END FROM v GROUP BY n ORDER BY n;
> NULL
> 2
> NULL
SELECT 3 BETWEEN SYMMETRIC n AND (SELECT 5 - n) FROM v ORDER BY n;
> t
> t
> NULL
SELECT n FROM v LIMIT (SELECT k FROM q);
> ERROR 21000: more than one row returned by a subquery used as an expression

-- A subquery that is correlated by equality does not fail over rows that nobody asks for.
SELECT (SELECT sum(t::int) FROM q WHERE q.k = o.k) FROM (VALUES (1), (3), (4)) o(k) ORDER BY k;
> 5
> 0
> NULL
SELECT (SELECT sum(t::int) FROM q WHERE q.k = o.k) FROM (VALUES (1), (2)) o(k);
> ERROR 22P02: invalid input syntax for type integer: "n/a"
SELECT k FROM (VALUES (1), (3)) o(k) WHERE EXISTS (SELECT FROM q WHERE t::int > 0 AND q.k = o.k);
> 1
SELECT CASE WHEN t <> 'n/a' THEN (SELECT max(i.t::int) FROM q i WHERE i.k = q.k) END FROM q ORDER BY k;
> 5
> NULL
> 0
SELECT CASE WHEN n <> 0 THEN (SELECT 6 / count(*) FROM q WHERE k = 10 / n) END FROM v ORDER BY n;
> NULL
> 6
> NULL
UPDATE v SET n = (SELECT 10 / n) WHERE n <> 0;
> UPDATE 1
SELECT n FROM v ORDER BY n;
> 0
> 2
> NULL

-- An aggregate is the subquery's own if it names one of its columns.
SELECT (SELECT count(*) FILTER (WHERE k > n) FROM q) FROM v ORDER BY n;
> 3
> 1
> 0

-- Every named window is checked.
SELECT count(*) OVER w FROM v WINDOW w AS (ORDER BY n), w AS ();
> ERROR 42P20: window "w" is already defined
SELECT n FROM v WINDOW w AS (), w AS ();
> ERROR 42P20: window "w" is already defined
SELECT n FROM v WINDOW w AS (ORDER BY nothing);
> ERROR 42703: column "nothing" does not exist

-- An aggregate in a correlated subquery can use parameters, and values from further out.
PREPARE scaled (int) AS SELECT (SELECT sum(k * $1) FROM q WHERE k = id), (SELECT count(*) FILTER (WHERE k >= $1) FROM q WHERE k = id) FROM plans ORDER BY id;
> PREPARE
EXECUTE scaled (2);
> 2 | 0
> 4 | 1
PREPARE middle (float8) AS SELECT (SELECT percentile_cont($1) WITHIN GROUP (ORDER BY k) FROM q WHERE k = n) FROM v ORDER BY n;
> PREPARE
EXECUTE middle (0.5);
> NULL
> 2
> NULL
SELECT (SELECT (SELECT sum(k * o.id) FROM q WHERE k = p.id) FROM plans p WHERE id = 2) FROM plans o ORDER BY id;
> 2
> 4
SELECT (SELECT max(k + (SELECT max(n) FROM v)) FROM q WHERE k = id) FROM plans ORDER BY id;
> 3
> 4
