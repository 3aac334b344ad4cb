-- The previous record of a key.
CREATE TABLE r (meter bigint, ts timestamptz, register int, status text, PRIMARY KEY (meter, ts)) WITH (event_time = ts, partitions = 4);
> CREATE TABLE
CREATE TABLE visits (meter int, at timestamptz);
> CREATE TABLE
CREATE TABLE topology (meter bigint, since timestamptz, feeder int, PRIMARY KEY (meter, since)) WITH (valid_from = since, colocate_with = r);
> CREATE TABLE
INSERT INTO topology VALUES (1, '1990-01-01', 10), (2, '1990-01-01', 20);
> INSERT 0 2
INSERT INTO r VALUES (1, '2025-06-01 00:00', 100, 'ok'), (1, '2025-06-01 00:10', 101, 'low'), (1, '2025-06-01 00:20', 103, 'ok'),
  (1, '2025-06-01 01:20', 107, NULL), (1, '2025-06-01 02:20:00.000001', 115, 'ok'), (2, '2025-06-01 00:05', 200, 'ok'), (2, '2025-06-01 00:15', 216, 'ok'),
  (3, '2025-06-01 00:10', 300, 'low');
> INSERT 0 8
INSERT INTO visits VALUES (1, '2025-06-01 00:10'), (2, '2025-06-01 00:30'), (2, NULL), (NULL, '2025-06-01 00:30'), (3, '2025-06-02');
> INSERT 0 5
-- A gap of exactly `within` counts, and one of a microsecond more does not.
SELECT meter, r.register, p.register, p.meter FROM r LEFT JOIN PREVIOUS(r, r.ts, within => '1 hour') p USING (meter) ORDER BY 1, 2;
> 1 | 100 | NULL | NULL
> 1 | 101 | 100 | 1
> 1 | 103 | 101 | 1
> 1 | 107 | 103 | 1
> 1 | 115 | NULL | NULL
> 2 | 200 | NULL | NULL
> 2 | 216 | 200 | 2
> 3 | 300 | NULL | NULL
SELECT * FROM r JOIN PREVIOUS(r, ts, '10 minutes') p USING (meter) ORDER BY 1, 2;
> 1 | 2025-06-01 00:10:00+00 | 101 | low | 2025-06-01 00:00:00+00 | 100 | ok
> 1 | 2025-06-01 00:20:00+00 | 103 | ok | 2025-06-01 00:10:00+00 | 101 | low
> 2 | 2025-06-01 00:15:00+00 | 216 | ok | 2025-06-01 00:05:00+00 | 200 | ok
-- Neither WHERE, nor ON, nor a subquery chooses the predecessor.
SELECT r.register, p.register FROM r JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) WHERE r.status = 'ok' AND r.ts >= '2025-06-01 00:20' ORDER BY 1;
> 103 | 101
SELECT r.register, p.register FROM r LEFT JOIN PREVIOUS(r, r.ts, '1 hour') p ON p.meter = r.meter AND p.status = 'ok' WHERE r.meter = 1 ORDER BY 1;
> 100 | NULL
> 101 | 100
> 103 | NULL
> 107 | 103
> 115 | NULL
SELECT n, p.register FROM (SELECT register AS n, ts AS t, meter AS m FROM r WHERE status = 'ok') s JOIN PREVIOUS(r, t, '1 hour') p ON meter = m ORDER BY 1;
> 103 | 101
> 216 | 200
-- The scan reads only the columns and the time that are needed.
EXPLAIN SELECT window_end, sum(r.register - p.register) FROM TUMBLE(r, ts, '15 minutes', closed => 'right') r
  JOIN PREVIOUS(r, r.ts, within => '1 hour') p USING (meter) WHERE window_end = '2025-06-01 00:30' GROUP BY 1;
> On the leaders of 4 of 4 partitions, each partition by itself:
>   Scan r (meter, ts, register), event time from 2025-05-31T23:15:00.000001Z before 2025-06-01T00:30:00.000002Z
>   Previous record (ts, register) by (meter), within 3600 s
>   Filter: ((NOT (previous.ts IS NULL)) AND (ts >= '2025-06-01 00:15:00.000001+00') AND (ts < '2025-06-01 00:30:00.000001+00'))
>   Windows: 900 s long, every 900 s, closed on the right
>   Filter: (window_end = '2025-06-01 00:30:00+00')
>   Partial aggregate: count((register - previous.register)), sum((register - previous.register)) by window_end
> Shuffle among the nodes, if large
> Merge aggregates: count((register - previous.register)), sum((register - previous.register)) by window_end
> Project: window_end, CASE WHEN (count((register - previous.register)) > 0) THEN sum((register - previous.register)) END
EXPLAIN SELECT r.ts, p.status FROM r, PREVIOUS(r, r.ts, '1 hour') p WHERE p.meter = r.meter AND r.meter = 1;
> On the leaders of 1 of 4 partitions, each partition by itself:
>   Scan r (meter, ts, status)
>   Filter: ((meter = 1) AND (meter = meter) AND (meter = 1))
>   Previous record (ts, status) by (meter), within 3600 s
>   Filter: (NOT (previous.ts IS NULL))
EXPLAIN SELECT count(*) FROM r LEFT JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter);
> On the leaders of 4 of 4 partitions:
>   Scan r ()
>   Use summaries
>   Filter: TRUE
>   Partial aggregate: count(*)
> Merge aggregates: count(*)
SELECT window_end, feeder, sum(r.register - p.register) FROM HOP(r, ts, '15 minutes', '30 minutes', closed => 'right') r
  JOIN AS_OF(topology, ts, closed => 'right') t USING (meter) JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) GROUP BY 1, 2 ORDER BY 1, 2;
> 2025-06-01 00:15:00+00 | 10 | 1
> 2025-06-01 00:15:00+00 | 20 | 16
> 2025-06-01 00:30:00+00 | 10 | 3
> 2025-06-01 00:30:00+00 | 20 | 16
> 2025-06-01 00:45:00+00 | 10 | 2
> 2025-06-01 01:30:00+00 | 10 | 4
> 2025-06-01 01:45:00+00 | 10 | 4
SELECT window_end, count(p.ts) FROM TUMBLE(r, ts, '15 minutes') r
  LEFT JOIN PREVIOUS(r, r.ts, '1 hour') p ON p.meter = r.meter AND p.ts >= window_start GROUP BY 1 ORDER BY 1;
> 2025-06-01 00:15:00+00 | 1
> 2025-06-01 00:30:00+00 | 0
> 2025-06-01 01:30:00+00 | 0
> 2025-06-01 02:30:00+00 | 0
SELECT r.register, p.register, q.register FROM r LEFT JOIN PREVIOUS(r, r.ts, '10 minutes') p USING (meter)
  JOIN PREVIOUS(r, r.ts, '1 day') q ON q.meter = r.meter AND EXISTS (SELECT FROM visits v WHERE v.meter = q.meter AND v.at >= q.ts) ORDER BY 1;
> 101 | 100 | 100
> 103 | 101 | 101
> 216 | 200 | 200
-- Any other rows may ask too, at any time.
SELECT meter, at, register FROM visits LEFT JOIN PREVIOUS(r, at, '1 hour') p USING (meter) ORDER BY 1, 2;
> 1 | 2025-06-01 00:10:00+00 | 100
> 2 | 2025-06-01 00:30:00+00 | 216
> 2 | NULL | NULL
> 3 | 2025-06-02 00:00:00+00 | NULL
> NULL | 2025-06-01 00:30:00+00 | NULL
SELECT r.register, p.register, q.register FROM r JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) JOIN PREVIOUS(r, p.ts, '1 hour') q USING (meter) ORDER BY 1;
> 103 | 101 | 100
> 107 | 103 | 101
SELECT r.register, p.register FROM r JOIN PREVIOUS(r, r.ts, '1 hour') p ON p.meter = r.meter + 1 ORDER BY 1;
> 101 | 200
> 103 | 216
> 216 | 300
SELECT meter, register FROM PREVIOUS(r, '2025-06-01 00:20', '12 minutes') ORDER BY 1;
> 1 | 101
> 2 | 216
> 3 | 300
CREATE TABLE ticks (ts timestamptz PRIMARY KEY, price int) WITH (event_time = ts, partitions = 2);
> CREATE TABLE
INSERT INTO ticks VALUES ('2025-06-01 00:00', 1), ('2025-06-01 00:01', 2), ('2025-06-01 00:02', 4), ('2025-06-01 00:09', 8);
> INSERT 0 4
SELECT t.price - p.price FROM ticks t CROSS JOIN PREVIOUS(ticks, t.ts, '5 minutes') p ORDER BY 1;
> 1
> 2
UPDATE r SET status = p.status FROM PREVIOUS(r, r.ts, '1 hour') p WHERE p.meter = r.meter AND r.status IS NULL;
> UPDATE 1
SELECT status FROM r WHERE register = 107;
> ok
-- What it refuses.
SELECT * FROM r JOIN PREVIOUS(r, r.ts) p USING (meter);
> ERROR 22023: PREVIOUS must say how far it looks back; write PREVIOUS(r, <time>, within => '1 hour')
SELECT * FROM r JOIN PREVIOUS(r, r.ts, '0') p USING (meter);
> ERROR 22023: within must be more than zero, and at most 3660 days
SELECT * FROM r JOIN PREVIOUS(r, r.ts, '1 month') p USING (meter);
> ERROR 0A000: giving within in months or years is not supported
SELECT * FROM r JOIN PREVIOUS(r, r.ts, NULL) p USING (meter);
> ERROR 22004: within must not be null
SELECT * FROM r JOIN PREVIOUS(r, r.ts, r.ts - r.ts) p USING (meter);
> ERROR 42P01: missing FROM-clause entry for table "r"
SELECT * FROM r JOIN PREVIOUS(r, r.meter, '1 hour') p USING (meter);
> ERROR 42804: the time of PREVIOUS must be a timestamp, not bigint
SELECT * FROM r JOIN PREVIOUS(topology, r.ts, '1 hour') p USING (meter);
> ERROR 42809: PREVIOUS needs a stream table, and "topology" is a dimension; join it with AS_OF(topology, <time>)
SELECT * FROM r JOIN PREVIOUS(visits, r.ts, '1 hour') p USING (meter);
> ERROR 42809: PREVIOUS needs a stream table, and "visits" is not one
SELECT * FROM r FULL JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter);
> ERROR 42P10: a LATERAL reference needs an INNER or LEFT join
CREATE MATERIALIZED VIEW energy AS SELECT window_end, sum(r.register - p.register) FROM TUMBLE(r, ts, '15 minutes') r
  JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) GROUP BY 1;
> CREATE MATERIALIZED VIEW
SELECT window_end, sum FROM energy ORDER BY 1;
> 2025-06-01 00:15:00+00 | 1
> 2025-06-01 00:30:00+00 | 18
> 2025-06-01 01:30:00+00 | 4
-- In a materialized view.
CREATE MATERIALIZED VIEW used AS SELECT feeder, window_end, count(*) AS n, count(p.ts) AS pairs, sum(r.register - p.register) AS used
  FROM TUMBLE(r, ts, '1 hour') r LEFT JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) JOIN AS_OF(topology, r.ts) t USING (meter) GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
SELECT feeder, window_end, n, pairs, used FROM used ORDER BY 1, 2;
> 10 | 2025-06-01 01:00:00+00 | 3 | 2 | 3
> 10 | 2025-06-01 02:00:00+00 | 1 | 1 | 4
> 10 | 2025-06-01 03:00:00+00 | 1 | 0 | NULL
> 20 | 2025-06-01 01:00:00+00 | 2 | 1 | 16
CREATE MATERIALIZED VIEW edges AS SELECT meter, r.ts, r.status, p.status AS was
  FROM r JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) WHERE r.status <> p.status;
> CREATE MATERIALIZED VIEW
SELECT meter, ts, status, was FROM edges ORDER BY 1, 2;
> 1 | 2025-06-01 00:10:00+00 | low | ok
> 1 | 2025-06-01 00:20:00+00 | ok | low
SELECT meter, ts, status, was, window_status IS NULL FROM edges ORDER BY 1, 2;
> 1 | 2025-06-01 00:10:00+00 | low | ok | f
> 1 | 2025-06-01 00:20:00+00 | ok | low | f
-- A record between two alters the later one's row too.
INSERT INTO r VALUES (1, '2025-06-01 00:15', 102, 'ok'), (1, '2025-06-01 01:50', 110, 'low');
> INSERT 0 2
SELECT feeder, window_end, n, pairs, used FROM used ORDER BY 1, 2;
> 10 | 2025-06-01 01:00:00+00 | 4 | 3 | 3
> 10 | 2025-06-01 02:00:00+00 | 2 | 2 | 7
> 10 | 2025-06-01 03:00:00+00 | 1 | 1 | 5
> 20 | 2025-06-01 01:00:00+00 | 2 | 1 | 16
SELECT meter, ts, status, was, window_status IS NULL FROM edges ORDER BY 1, 2;
> 1 | 2025-06-01 00:10:00+00 | low | ok | f
> 1 | 2025-06-01 00:15:00+00 | ok | low | f
> 1 | 2025-06-01 01:50:00+00 | low | ok | f
> 1 | 2025-06-01 02:20:00.000001+00 | ok | low | f
BEGIN;
> BEGIN
DELETE FROM r WHERE register IN (102, 110);
> DELETE 2
SELECT feeder, window_end, n, pairs, used FROM used ORDER BY 1, 2;
> 10 | 2025-06-01 01:00:00+00 | 3 | 2 | 3
> 10 | 2025-06-01 02:00:00+00 | 1 | 1 | 4
> 10 | 2025-06-01 03:00:00+00 | 1 | 0 | NULL
> 20 | 2025-06-01 01:00:00+00 | 2 | 1 | 16
SELECT meter, ts, status, was FROM edges ORDER BY 1, 2;
> 1 | 2025-06-01 00:10:00+00 | low | ok
> 1 | 2025-06-01 00:20:00+00 | ok | low
COMMIT;
> COMMIT
CREATE MATERIALIZED VIEW steps AS SELECT s.*, s.register - p.register AS step
  FROM (SELECT meter, ts, register FROM r) s JOIN PREVIOUS(r, s.ts, '1 hour') p USING (meter) WHERE meter = 2;
> CREATE MATERIALIZED VIEW
SELECT meter, ts, step, window_status IS NULL FROM steps ORDER BY 1, 2;
> 2 | 2025-06-01 00:15:00+00 | 16 | f
-- What a materialized view refuses.
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 hour') r
  JOIN PREVIOUS(r, r.ts, '1 hour') p USING (status) GROUP BY 1;
> ERROR 0A000: a materialized view can join PREVIOUS only to the same table's records, by their own time and their whole key; write FROM TUMBLE(r, ...) r, and then JOIN or LEFT JOIN PREVIOUS(r, r.ts, within => ...) p USING (meter)
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 hour') r
  JOIN PREVIOUS(r, r.ts, '1 hour') p ON p.meter = r.meter + 1 GROUP BY 1;
> ERROR 0A000: a materialized view can join PREVIOUS only to the same table's records, by their own time and their whole key; write FROM TUMBLE(r, ...) r, and then JOIN or LEFT JOIN PREVIOUS(r, r.ts, within => ...) p USING (meter)
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 hour') r
  JOIN PREVIOUS(r, r.window_start, '1 hour') p USING (meter) GROUP BY 1;
> ERROR 0A000: a materialized view can join PREVIOUS only to the same table's records, by their own time and their whole key; write FROM TUMBLE(r, ...) r, and then JOIN or LEFT JOIN PREVIOUS(r, r.ts, within => ...) p USING (meter)
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 hour') r
  CROSS JOIN PREVIOUS(ticks, r.ts, '1 hour') p GROUP BY 1;
> ERROR 0A000: a materialized view can join PREVIOUS only to the same table's records, by their own time and their whole key; write FROM TUMBLE(ticks, ...) r, and then JOIN or LEFT JOIN PREVIOUS(ticks, r.ts, within => ...) p ON true
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 hour') r
  JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) JOIN PREVIOUS(r, p.ts, '1 hour') q USING (meter) GROUP BY 1;
> ERROR 0A000: a materialized view can join PREVIOUS only to the same table's records, by their own time and their whole key; write FROM TUMBLE(r, ...) r, and then JOIN or LEFT JOIN PREVIOUS(r, r.ts, within => ...) p USING (meter)
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 hour') r
  JOIN PREVIOUS(r, r.ts, '1 hour') p USING (meter) JOIN PREVIOUS(r, r.ts, '2 hours') q USING (meter) GROUP BY 1;
> ERROR 0A000: all the PREVIOUS of a materialized view must have the same within; join once with the longest, and compare the two records' times for the others
CREATE MATERIALIZED VIEW no AS SELECT window_end, count(*) FROM TUMBLE(ticks, ts, '1 hour') t
  CROSS JOIN PREVIOUS(ticks, t.ts, '1 hour') p GROUP BY 1;
> ERROR 0A000: a materialized view cannot join PREVIOUS on "ticks", since its records are spread over the partitions by their time; create the table with a hash key that lacks the time, or WITH (partitions = 1)
