-- Correlated subqueries with an equality, which run for many outer values at once.
CREATE TABLE cmd (id int, ts timestamptz, n int, rate numeric, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 3);
> CREATE TABLE
INSERT INTO cmd SELECT i % 9, timestamptz '2026-01-01' + i * interval '10 s', nullif(i % 4, 3), CASE WHEN i % 2 = 0 THEN 1.0 ELSE 1.00 END
  FROM generate_series(1, 12) i;
> INSERT 0 12
CREATE TABLE ack (id bigint, ts timestamptz, v int, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
INSERT INTO ack SELECT i % 7, timestamptz '2026-01-01' + i * interval '4 s', nullif(i % 5, 4) FROM generate_series(1, 40) i;
> INSERT 0 40
CREATE TABLE limits (id int, most int);
> CREATE TABLE
INSERT INTO limits VALUES (1, 0), (1, 2), (2, 1), (3, NULL), (NULL, 9);
> INSERT 0 5

SELECT id, n FROM cmd c WHERE NOT EXISTS (SELECT 1 FROM ack a WHERE a.id = c.id AND a.ts BETWEEN c.ts AND c.ts + interval '12 s') ORDER BY ts;
> 1 | 1
> 2 | 2
> 5 | 1
> 6 | 2
> 7 | NULL
> 8 | 0
> 0 | 1
> 1 | 2
SELECT id, EXISTS (SELECT FROM limits l WHERE l.id = c.id AND most >= c.n) FROM cmd c WHERE id < 4 ORDER BY ts;
> 1 | t
> 2 | f
> 3 | f
> 0 | f
> 1 | t
> 2 | f
> 3 | f
SELECT id, (SELECT count(*) || '/' || coalesce(sum(v + c.n), -1) FROM ack a WHERE a.id = c.id AND a.ts > c.ts) FROM cmd c ORDER BY ts;
> 1 | 5/10
> 2 | 5/14
> 3 | 5/-1
> 4 | 5/6
> 5 | 4/7
> 6 | 3/6
> 7 | 0/-1
> 8 | 0/-1
> 0 | 2/5
> 1 | 2/3
> 2 | 2/-1
> 3 | 2/4
SELECT id, n IN (SELECT v FROM ack a WHERE a.id = c.id AND a.ts < c.ts), n > ALL (SELECT v FROM ack a WHERE a.id = c.id) FROM cmd c ORDER BY ts;
> 1 | t | f
> 2 | t | f
> 3 | NULL | NULL
> 4 | NULL | f
> 5 | f | f
> 6 | f | f
> 7 | f | t
> 8 | f | t
> 0 | t | f
> 1 | t | f
> 2 | NULL | NULL
> 3 | t | f
SELECT c.id, last.v FROM cmd c LEFT JOIN LATERAL (SELECT v FROM ack a WHERE a.id = c.id AND a.ts <= c.ts ORDER BY ts DESC LIMIT 1) last ON true ORDER BY ts;
> 1 | 1
> 2 | 2
> 3 | 3
> 4 | NULL
> 5 | 2
> 6 | 3
> 7 | NULL
> 8 | NULL
> 0 | 1
> 1 | 2
> 2 | 3
> 3 | NULL
SELECT c.id, last.* FROM cmd c, LATERAL (SELECT v, c.rate FROM ack a WHERE a.id = c.id ORDER BY ts DESC LIMIT 1) last ORDER BY ts;
> 1 | 1 | 1.00
> 2 | 2 | 1.0
> 3 | 3 | 1.00
> 4 | NULL | 1.0
> 5 | 0 | 1.00
> 6 | NULL | 1.0
> 0 | 0 | 1.00
> 1 | 1 | 1.0
> 2 | 2 | 1.00
> 3 | 3 | 1.0
SELECT c.id, string_agg(v::text, ',' ORDER BY x.ts) FROM cmd c,
  LATERAL (SELECT * FROM ack a WHERE a.id = c.id ORDER BY ts DESC LIMIT 2 OFFSET 1) x GROUP BY c.ts, c.id ORDER BY c.ts;
> 1 | 2
> 2 | 3,0
> 3 | 1
> 4 | 0,2
> 5 | 1,3
> 6 | 0,2
> 0 | 1,3
> 1 | 2
> 2 | 3,0
> 3 | 1
SELECT c.id, sum(x.k * x.place) FROM cmd c, LATERAL (SELECT count(*) k, rank() OVER (ORDER BY v % 2) place FROM ack a
  WHERE a.id = c.id GROUP BY v % 2 HAVING count(*) > c.n) x GROUP BY c.ts, c.id ORDER BY c.ts;
> 1 | 8
> 2 | 3
> 4 | 12
> 5 | 7
> 0 | 6
> 1 | 3
> 3 | 11
SELECT id, (SELECT max(v) FROM (SELECT v FROM ack a WHERE a.id = c.id AND v <> c.n UNION ALL SELECT most * 10 FROM limits l WHERE l.id = c.id) u)
  FROM cmd c ORDER BY ts;
> 1 | 20
> 2 | 10
> 3 | NULL
> 4 | 3
> 5 | 3
> 6 | 3
> 7 | NULL
> 8 | NULL
> 0 | 3
> 1 | 20
> 2 | 10
> 3 | 3
SELECT id, (SELECT count(*) FROM ack a WHERE a.id = c.id AND EXISTS (SELECT FROM limits l WHERE l.most = a.v AND l.id <> c.id)) FROM cmd c ORDER BY ts;
> 1 | 2
> 2 | 3
> 3 | 3
> 4 | 3
> 5 | 4
> 6 | 3
> 7 | 0
> 8 | 0
> 0 | 3
> 1 | 2
> 2 | 3
> 3 | 3
SELECT id, (SELECT count(*) FROM ack a JOIN limits l ON l.most = a.v WHERE l.id = c.id AND a.ts > c.ts) FROM cmd c WHERE id < 4 ORDER BY ts;
> 1 | 15
> 2 | 7
> 3 | 0
> 0 | 0
> 1 | 6
> 2 | 2
> 3 | 0

-- Only the rows that an outer value reaches can fail.
SELECT id, (SELECT v FROM ack a WHERE a.id = c.id AND a.ts > c.ts) FROM cmd c;
> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT sum((SELECT min(12 / (a.id - 6)) FROM ack a WHERE a.id = c.id AND a.ts > c.ts)) FROM cmd c WHERE id < 6;
> -38
SELECT sum((SELECT min(12 / (a.id - 5)) FROM ack a WHERE a.id = c.id AND a.ts > c.ts)) FROM cmd c WHERE id < 6;
> ERROR 22012: division by zero
SELECT sum(CASE WHEN n > 0 THEN (SELECT count(*) FROM ack a WHERE a.id = c.id AND v < 4 / c.n) END) FROM cmd c;
> 21

-- The first row of each key.
SELECT id, v FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY ts DESC) place FROM ack) a WHERE place = 1 AND v > 0 ORDER BY id;
> 1 | 1
> 2 | 2
> 3 | 3
SELECT count(*), sum(v) FROM (SELECT DISTINCT ON (id) v FROM ack WHERE id IN (1, 2, 8) ORDER BY id, ts DESC) a;
> 2 | 3
