-- WITH RECURSIVE.
CREATE TABLE lines (child int, parent int, km numeric(4,1));
INSERT INTO lines VALUES (2, 1, 1.5), (3, 1, 2), (4, 2, 999.9), (5, 4, 999.9), (6, 7, 1), (7, 6, 1);
CREATE TABLE loads (id int, ts timestamptz, kw int, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 2);
INSERT INTO loads SELECT i, '2026-01-01', i * 10 FROM generate_series(1, 7) i;

WITH RECURSIVE below (id, depth, km, path) AS (SELECT 1, 0, 0.0, '1' UNION ALL
  SELECT child, depth + 1, b.km + l.km, path || '>' || child FROM lines l JOIN below b ON l.parent = b.id) SELECT * FROM below ORDER BY id;
WITH RECURSIVE ring AS (SELECT 6 AS id UNION SELECT child FROM ring JOIN lines ON parent = id)
  SELECT sum(kw), (SELECT count(*) FROM ring) FROM loads JOIN ring USING (id);
WITH RECURSIVE walk (id) AS (VALUES (1), (1) UNION ALL SELECT l.id FROM loads l, walk w WHERE l.id = w.id * 2) SELECT id, count(*) FROM walk GROUP BY id ORDER BY id;
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT n FROM endless WHERE n % 2 = 0 LIMIT 3;
SELECT id, (WITH RECURSIVE up AS (SELECT l.id AS node UNION SELECT parent FROM up JOIN lines ON child = node) SELECT count(*) FROM up)
  FROM loads l ORDER BY id;
WITH RECURSIVE total AS (SELECT sum(n) FROM t), t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 30) SELECT * FROM total;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL (WITH latest AS MATERIALIZED (SELECT n FROM t) SELECT 2 * n FROM latest WHERE n < 8)) SELECT sum(n) FROM t;
CREATE VIEW tree AS WITH RECURSIVE t (id) AS (SELECT 2 UNION ALL SELECT child FROM t JOIN lines ON parent = id) SELECT * FROM t;
SELECT * FROM tree WHERE id > 2 ORDER BY id;

WITH RECURSIVE t (n) AS (SELECT n FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION SELECT 1) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT a.n FROM t a, t b) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT max(n) FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT child FROM lines WHERE parent IN (SELECT n FROM t)) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT child FROM lines LEFT JOIN t ON n = parent) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 0.5 FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n, n FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t LIMIT 3) SELECT * FROM t;
WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT * FROM a) SELECT * FROM a;
