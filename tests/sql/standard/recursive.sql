-- WITH RECURSIVE.
CREATE TABLE lines (child int, parent int, km numeric(4,1));
> CREATE TABLE
INSERT INTO lines VALUES (2, 1, 1.5), (3, 1, 2), (4, 2, 999.9), (5, 4, 999.9), (6, 7, 1), (7, 6, 1);
> INSERT 0 6
CREATE TABLE loads (id int, ts timestamptz, kw int, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
INSERT INTO loads SELECT i, '2026-01-01', i * 10 FROM generate_series(1, 7) i;
> INSERT 0 7

WITH RECURSIVE below (id, depth, km, path) AS (SELECT 1, 0, 0.0, '1' UNION ALL
  SELECT child, depth + 1, b.km + l.km, path || '>' || child FROM lines l JOIN below b ON l.parent = b.id) SELECT * FROM below ORDER BY id;
> 1 | 0 | 0.0 | 1
> 2 | 1 | 1.5 | 1>2
> 3 | 1 | 2.0 | 1>3
> 4 | 2 | 1001.4 | 1>2>4
> 5 | 3 | 2001.3 | 1>2>4>5
WITH RECURSIVE ring AS (SELECT 6 AS id UNION SELECT child FROM ring JOIN lines ON parent = id)
  SELECT sum(kw), (SELECT count(*) FROM ring) FROM loads JOIN ring USING (id);
> 130 | 2
WITH RECURSIVE walk (id) AS (VALUES (1), (1) UNION ALL SELECT l.id FROM loads l, walk w WHERE l.id = w.id * 2) SELECT id, count(*) FROM walk GROUP BY id ORDER BY id;
> 1 | 2
> 2 | 2
> 4 | 2
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT n FROM endless WHERE n % 2 = 0 LIMIT 3;
> 2
> 4
> 6
-- A correlated subquery reads its input only a little ahead: the step from 100 would fail.
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 + 0 / (100 - n) FROM endless)
  SELECT n, (SELECT max(kw) FROM loads WHERE id = n AND kw > n) FROM endless LIMIT 4;
> 1 | 10
> 2 | 20
> 3 | 30
> 4 | 40
SELECT id, (WITH RECURSIVE up AS (SELECT l.id AS node UNION SELECT parent FROM up JOIN lines ON child = node) SELECT count(*) FROM up)
  FROM loads l ORDER BY id;
> 1 | 1
> 2 | 2
> 3 | 2
> 4 | 3
> 5 | 4
> 6 | 2
> 7 | 2
WITH RECURSIVE total AS (SELECT sum(n) FROM t), t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 30) SELECT * FROM total;
> 465
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL (WITH latest AS MATERIALIZED (SELECT n FROM t) SELECT 2 * n FROM latest WHERE n < 8)) SELECT sum(n) FROM t;
> 15
CREATE VIEW tree AS WITH RECURSIVE t (id) AS (SELECT 2 UNION ALL SELECT child FROM t JOIN lines ON parent = id) SELECT * FROM t;
> CREATE VIEW
SELECT * FROM tree WHERE id > 2 ORDER BY id;
> 4
> 5

-- A LIMIT ends a recursion beside a correlated subquery, and inside one.
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM t)
  SELECT count(*), count(found) FROM (SELECT (SELECT max(g) FROM generate_series(1, 5) g WHERE g = n) FROM t LIMIT 20) s (found);
> 20 | 3
WITH RECURSIVE fib (i, a, b) AS (SELECT 1, 1, 1 UNION ALL SELECT i + 1, b, (a + b) % 1000 FROM fib)
  SELECT sum((SELECT a FROM fib WHERE i = g LIMIT 1)) FROM generate_series(1, 6) g;
> 20
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n % 9 + 1 FROM t)
  SELECT sum((SELECT n FROM t WHERE n % 6 = g OFFSET 1 LIMIT 1)) FROM generate_series(0, 5) g;
> 39
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n % 9 + 1 FROM t)
  SELECT count(*) FROM generate_series(1, 6) g, LATERAL (SELECT 1 FROM t WHERE n = g LIMIT 2) twice;
> 12

WITH RECURSIVE t (n) AS (SELECT n FROM t) SELECT * FROM t;
> ERROR 42P19: recursive query "t" does not have the form non-recursive-term UNION [ALL] recursive-term
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION SELECT 1) SELECT * FROM t;
> ERROR 42P19: recursive reference to query "t" must not appear within its non-recursive term
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT a.n FROM t a, t b) SELECT * FROM t;
> ERROR 42P19: recursive reference to query "t" must not appear more than once
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT max(n) FROM t) SELECT * FROM t;
> ERROR 42P19: aggregate functions are not allowed in a recursive query's recursive term
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT child FROM lines WHERE parent IN (SELECT n FROM t)) SELECT * FROM t;
> ERROR 42P19: recursive reference to query "t" must not appear within a subquery
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT child FROM lines LEFT JOIN t ON n = parent) SELECT * FROM t;
> ERROR 42P19: recursive reference to query "t" must not appear within an outer join
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 0.5 FROM t) SELECT * FROM t;
> ERROR 42804: recursive query "t" column 1 has type integer in non-recursive term but type numeric overall
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n, n FROM t) SELECT * FROM t;
> ERROR 42601: each UNION query must have the same number of columns
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t LIMIT 3) SELECT * FROM t;
> ERROR 0A000: ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query is not supported
WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT * FROM a) SELECT * FROM a;
> ERROR 0A000: mutual recursion between WITH items is not supported
