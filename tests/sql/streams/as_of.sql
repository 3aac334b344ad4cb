-- Dimensions, joined as of a time.
CREATE TABLE r (meter bigint, ts timestamptz, kw int, note text, PRIMARY KEY (meter, ts)) WITH (event_time = ts, partitions = 4);
> CREATE TABLE
CREATE TABLE topology (meter bigint, since timestamptz, feeder int, extra jsonb, PRIMARY KEY (meter, since))
  WITH (valid_from = since, colocate_with = r, open_column = extra);
> CREATE TABLE
CREATE TABLE feeders (feeder smallint, since timestamptz, district text, rating numeric(6,1), PRIMARY KEY (feeder, since))
  WITH (valid_from = since);
> CREATE TABLE
CREATE TABLE price (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = since);
> CREATE TABLE
CREATE TABLE plain (meter bigint, ts timestamptz);
> CREATE TABLE
INSERT INTO topology VALUES (1, '1990-01-01', 10, '{"phase": 3}'), (1, '2025-06-01 00:00:10', 20, NULL), (2, '2025-06-01 00:00:05', 20, NULL),
  (2, '2090-01-01', 10, NULL), (4, '1990-01-01', 65546, NULL);
> INSERT 0 5
INSERT INTO feeders VALUES (10, '1990-01-01', 'north', 5), (20, '1990-01-01', 'south', 2.5), (20, '2025-06-01 00:01', 'west', 9);
> INSERT 0 3
INSERT INTO price VALUES ('1990-01-01', 10), ('2025-06-01 00:00:10', 30);
> INSERT 0 2
INSERT INTO r VALUES (1, '2025-06-01', 1, '10'), (1, '2025-06-01 00:00:10', 2, '20'), (2, '2025-06-01', 4, NULL), (2, '2025-06-01 00:01', 8, 'x'),
  (3, '2025-06-01', 16, '10'), (4, '2025-06-01', 32, '30');
> INSERT 0 6
INSERT INTO plain VALUES (1, '2000-01-01'), (1, '2030-01-01'), (2, NULL), (NULL, '2030-01-01');
> INSERT 0 4
-- After a comma, WHERE gives the key.
EXPLAIN SELECT kw, district FROM r, AS_OF(topology, ts) t, AS_OF(feeders, ts) f WHERE f.feeder = t.feeder AND t.meter = r.meter;
> On the leaders of 4 of 4 partitions:
>   Scan r (meter, ts, kw)
>   Filter: ((meter = meter) AND (meter = meter))
>   Look up topology (meter, feeder) by (meter) as of ts, inside each partition
>   Filter: (NOT (topology.meter IS NULL))
>   Look up feeders (feeder, district) by (if smallint(topology.feeder)) as of ts, in a copy of its rows
>   Filter: ((NOT (feeders.feeder IS NULL)) AND (feeders.feeder = topology.feeder))
SELECT kw, district FROM r, AS_OF(topology, ts) t, AS_OF(feeders, ts) f WHERE f.feeder = t.feeder AND t.meter = r.meter ORDER BY 1;
> 1 | north
> 2 | south
> 8 | west
SELECT kw, district FROM r JOIN AS_OF(topology, ts) t USING (meter) JOIN AS_OF(feeders, ts) f USING (feeder) ORDER BY 1;
> 1 | north
> 2 | south
> 8 | west
SELECT kw, district FROM r, AS_OF(feeders, ts) WHERE note <> 'x' AND feeder = note::smallint ORDER BY 1;
> 1 | north
> 2 | south
> 16 | north
SELECT kw, district FROM r, AS_OF(feeders, ts) WHERE note NOT IN (SELECT 'x') AND feeder = note::smallint ORDER BY 1;
> 1 | north
> 2 | south
> 16 | north
SELECT window_end, sum(kw) FROM TUMBLE(r, ts, '1 minute'), AS_OF(topology, ts) t
WHERE t.meter = r.meter AND (feeder = 20 OR window_start > ts) GROUP BY 1 ORDER BY 1;
> 2025-06-01 00:01:00+00 | 2
> 2025-06-01 00:02:00+00 | 8
UPDATE r SET kw = kw + t.meter - r.meter FROM AS_OF(topology, ts) t WHERE t.meter = r.meter AND feeder = 20;
> UPDATE 2
-- A subquery that gives the key is a lookup too.
SELECT kw FROM r WHERE NOT EXISTS (SELECT FROM AS_OF(topology, r.ts) t WHERE t.meter = r.meter AND feeder > 10) ORDER BY 1;
> 1
> 4
> 16
SELECT kw, CASE WHEN kw <> 8 THEN (SELECT feeder + 1 / (kw - 8) + 1 / (kw - 16) FROM AS_OF(topology, ts) t
  WHERE t.meter = r.meter AND feeder < 100) END FROM r ORDER BY 1;
> 1 | 10
> 2 | 20
> 4 | NULL
> 8 | NULL
> 16 | NULL
> 32 | NULL
EXPLAIN SELECT count(*) FROM r WHERE NOT EXISTS (SELECT FROM AS_OF(topology, ts) t WHERE t.meter = r.meter);
> On the leaders of 4 of 4 partitions:
>   Scan r (meter, ts)
>   Use summaries
>   Look up topology (meter) by (meter) as of ts, inside each partition
>   Filter: (NOT coalesce((NOT (topology.meter IS NULL)), FALSE))
>   Partial aggregate: count(*)
> Merge aggregates: count(*)
-- A grouping set can leave out either of two columns that the join makes equal.
SELECT r.meter, t.meter, sum(kw) FROM r JOIN AS_OF(topology, ts) t ON t.meter = r.meter WHERE r.meter = 1
  GROUP BY CUBE (r.meter, t.meter) ORDER BY 1, 2;
> 1 | 1 | 3
> 1 | NULL | 3
> NULL | 1 | 3
> NULL | NULL | 3

-- A row holds from its time, inclusive. A key beyond the type of the dimension's matches nothing.
SELECT kw, t.feeder, district FROM r LEFT JOIN AS_OF(topology, ts) t USING (meter) LEFT JOIN AS_OF(feeders, ts) f ON f.feeder = t.feeder ORDER BY 1;
> 1 | 10 | north
> 2 | 20 | south
> 4 | NULL | NULL
> 8 | 20 | west
> 16 | NULL | NULL
> 32 | 65546 | NULL
SELECT * FROM r JOIN AS_OF(topology, ts) t USING (meter) WHERE kw = 2;
> 1 | 2025-06-01 00:00:10+00 | 2 | 20 | 2025-06-01 00:00:10+00 | 20 | NULL
SELECT kw, rating FROM r JOIN AS_OF(topology, ts) t USING (meter) LEFT JOIN AS_OF(feeders, ts) f ON f.feeder = t.feeder AND rating > 2 * kw ORDER BY 1;
> 1 | 5.0
> 2 | NULL
> 8 | NULL
> 32 | NULL
SELECT kw, now.feeder, was.feeder FROM r JOIN AS_OF(topology, '2099-01-01') now USING (meter)
  JOIN AS_OF(topology, ts - interval '1 day') was USING (meter) ORDER BY 1;
> 1 | 20 | 10
> 2 | 20 | 10
> 32 | 65546 | 65546
SELECT sum(kw * cents) FROM r, AS_OF(price, ts);
> 830
SELECT count(*) FROM r JOIN AS_OF(topology, (SELECT max(ts) FROM r)) t USING (meter);
> 5
SELECT kw FROM TUMBLE(r, ts, '1 minute') r JOIN AS_OF(topology, ts) t ON t.meter = r.meter
  AND EXISTS (SELECT FROM feeders f WHERE f.feeder = t.feeder AND f.since = window_end);
> 2
SELECT kw, feeder FROM TUMBLE(r, ts, '1 minute') JOIN AS_OF(topology, window_end) t USING (meter) ORDER BY 1;
> 1 | 20
> 2 | 20
> 4 | 20
> 8 | 20
> 32 | 65546
SELECT kw, district FROM r JOIN AS_OF(feeders, ts) f ON note <> 'x' AND feeder = note::int ORDER BY 1;
> 1 | north
> 2 | south
> 16 | north

-- Any left side, and none.
SELECT p.*, feeder FROM plain p LEFT JOIN AS_OF(topology, ts) t USING (meter) ORDER BY 1, 2;
> 1 | 2000-01-01 00:00:00+00 | 10
> 1 | 2030-01-01 00:00:00+00 | 20
> 2 | NULL | NULL
> NULL | 2030-01-01 00:00:00+00 | NULL
SELECT kw, feeder FROM r JOIN AS_OF(topology, ts) t ON t.meter = r.meter + 1 ORDER BY 1;
> 2 | 20
> 16 | 65546
SELECT meter, feeder FROM AS_OF(topology, date '2026-01-01') ORDER BY 1;
> 1 | 20
> 2 | 20
> 4 | 65546
SELECT meter FROM AS_OF(topology, '2026-01-01') WHERE feeder = 10;
> SELECT 0
SELECT cents FROM AS_OF(price, '2000-01-01');
> 10
SELECT count(*) FROM AS_OF(price, NULL);
> 0
SELECT kw, feeder FROM r, AS_OF(topology, ts) t WHERE t.meter = r.meter ORDER BY 1;
> 1 | 10
> 2 | 20
> 8 | 20
> 32 | 65546
SELECT district, meter FROM AS_OF(feeders, '2026-01-01') f FULL JOIN AS_OF(topology, '2026-01-01') t USING (feeder) ORDER BY 1, 2;
> north | NULL
> west | 1
> west | 2
> NULL | 4
SELECT kw, (SELECT feeder FROM AS_OF(topology, ts) t WHERE t.meter = r.meter) FROM r ORDER BY 1;
> 1 | 10
> 2 | 20
> 4 | NULL
> 8 | 20
> 16 | NULL
> 32 | 65546
CREATE VIEW located AS SELECT kw, district FROM r JOIN AS_OF(topology, ts) t USING (meter) JOIN AS_OF(feeders, ts) f USING (feeder);
> CREATE VIEW
ALTER TABLE feeders ADD COLUMN owner text;
> ALTER TABLE
SELECT * FROM located ORDER BY 1;
> 1 | north
> 2 | south
> 8 | west

EXPLAIN SELECT window_end, district, sum(kw) FROM HOP(r, ts, '10 s', '1 minute') r JOIN AS_OF(topology, ts) t ON t.meter = r.meter
  JOIN AS_OF(feeders, ts) f USING (feeder) WHERE t.meter = 1 AND window_start >= '2025-06-01' GROUP BY 1, 2;
> On the leaders of 1 of 4 partitions:
>   Scan r (meter, ts, kw), event time from 2025-06-01T00:00:00Z
>   Filter: (meter = 1)
>   Look up topology (meter, feeder) by (meter) as of ts, inside each partition
>   Filter: (NOT (topology.meter IS NULL))
>   Look up feeders (feeder, district) by (if smallint(topology.feeder)) as of ts, in a copy of its rows
>   Filter: (NOT (feeders.feeder IS NULL))
>   Partial aggregate: count(kw), sum(kw) by date_bin('00:00:10', ts, '1970-01-01 00:00:00+00'), feeders.district
> Shuffle among the nodes, if large
> Merge aggregates: count(kw), sum(kw) by date_bin('00:00:10', ts, '1970-01-01 00:00:00+00'), feeders.district
> Windows: 60 s long, every 10 s
> Filter: (window_start >= '2025-06-01 00:00:00+00')
> Aggregate: sum(count(kw)), sum(sum(kw)) by window_end, feeders.district
> Project: window_end, feeders.district, sum(count(kw))::bigint, sum(sum(kw))::bigint
> Project: window_end, feeders.district, CASE WHEN (sum(count(kw))::bigint > 0) THEN sum(sum(kw))::bigint END
EXPLAIN SELECT feeder FROM plain JOIN AS_OF(topology, ts) t USING (meter);
> Read plain
> Look up topology (meter, feeder) by (meter) as of ts, by seeking its rows
> Filter: (NOT (topology.meter IS NULL))

SELECT * FROM AS_OF(r, now());
> ERROR 42809: AS_OF needs a dimension, and "r" is not one; a dimension is a table WITH (valid_from = ...)
SELECT * FROM AS_OF(plain, now());
> ERROR 42809: AS_OF needs a dimension, and "plain" is not one; a dimension is a table WITH (valid_from = ...)
SELECT * FROM AS_OF(topology);
> ERROR 42883: the arguments of AS_OF are (dimension, time, closed)
SELECT * FROM AS_OF(topology, 5);
> ERROR 42804: the time of AS_OF must be a timestamp, not integer
SELECT * FROM r RIGHT JOIN AS_OF(topology, ts) t USING (meter);
> ERROR 42P10: a LATERAL reference needs an INNER or LEFT join

-- Views.
CREATE MATERIALIZED VIEW load AS SELECT window_end, district, sum(kw * cents) FROM TUMBLE(r, ts, '1 minute')
  JOIN AS_OF(topology, ts) t USING (meter) LEFT JOIN AS_OF(feeders, ts) f USING (feeder) CROSS JOIN AS_OF(price, ts) GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW ten AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 minute') JOIN AS_OF(topology, ts) t USING (meter)
  WHERE feeder = 10 GROUP BY 1;
> CREATE MATERIALIZED VIEW
EXPLAIN CREATE MATERIALIZED VIEW twenty AS SELECT window_end, count(*) FROM TUMBLE(r, ts, '1 minute') JOIN AS_OF(topology, ts) t USING (meter)
  WHERE feeder = 20 GROUP BY 1;
> Pane set: shared with 1 other view (ten)
>   Filter: (NOT (topology.meter IS NULL))
>   Classes: 2 by topology.feeder; this view takes 1
>   States: count(*)
CREATE MATERIALIZED VIEW phases AS SELECT window_end, feeder, max(extra->>'phase') FROM TUMBLE(r, ts, '1 minute')
  JOIN AS_OF(topology, ts) t USING (meter) WHERE since < window_start GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW noted AS SELECT window_end, district, count(*) FROM TUMBLE(r, ts, '1 minute')
  JOIN AS_OF(feeders, ts) f ON feeder = note::int GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
CALL seal('r', '2025-06-01 00:02');
> CALL
SELECT * FROM load;
> 2025-06-01 00:01:00+00 | north | 10 | final
> 2025-06-01 00:01:00+00 | south | 60 | final
> 2025-06-01 00:01:00+00 | NULL | 320 | final
> 2025-06-01 00:02:00+00 | west | 240 | final
SELECT * FROM ten;
> 2025-06-01 00:01:00+00 | 1 | final
SELECT * FROM phases;
> 2025-06-01 00:01:00+00 | 10 | 3 | final
> 2025-06-01 00:01:00+00 | 65546 | NULL | final
> 2025-06-01 00:02:00+00 | 20 | NULL | final
-- A key that fails takes only its own view's window.
SELECT * FROM noted WHERE window_end = '2025-06-01 00:01';
> 2025-06-01 00:01:00+00 | north | 2 | final
> 2025-06-01 00:01:00+00 | south | 1 | final
SELECT * FROM noted WHERE window_end = '2025-06-01 00:02';
> ERROR 22P02: invalid input syntax for type integer: "x"
DECLARE finals CURSOR FOR SELECT feeder, district FROM subscribe('phases', emit => 'final', since => '2025-06-01 00:01:30')
  JOIN AS_OF(feeders, window_end) f USING (feeder);
> DECLARE CURSOR
FETCH finals;
> 20 | west
CLOSE finals;
> CLOSE CURSOR

BEGIN;
> BEGIN
CREATE TABLE tariffs (meter bigint, since timestamptz, name text, PRIMARY KEY (meter, since)) WITH (valid_from = since, colocate_with = r);
> CREATE TABLE
CREATE MATERIALIZED VIEW billed AS SELECT window_end, name, district, sum(kw) FROM TUMBLE(r, ts, '1 hour')
  LEFT JOIN AS_OF(tariffs, ts) USING (meter) JOIN AS_OF(topology, ts) USING (meter) JOIN AS_OF(feeders, ts) USING (feeder) GROUP BY 1, 2, 3;
> CREATE MATERIALIZED VIEW
SELECT name, district, sum FROM billed ORDER BY 3;
> NULL | north | 1
> NULL | south | 2
> NULL | west | 8
COMMIT;
> COMMIT
INSERT INTO tariffs VALUES (2, '2000-01-01', 'night');
> INSERT 0 1
SELECT name, district, sum FROM billed ORDER BY 3;
> NULL | north | 1
> NULL | south | 2
> night | west | 8

-- What could not be computed again, or could match twice.
CREATE TABLE events (meter bigint, ts timestamptz, PRIMARY KEY (meter, ts)) WITH (event_time = ts, partitions = 1);
> CREATE TABLE
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN topology USING (meter) GROUP BY 1;
> ERROR 0A000: a record could match several rows of "topology"; a materialized view must JOIN AS_OF(topology, <event time>)
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN AS_OF(topology, ts) ON feeder = kw GROUP BY 1;
> ERROR 0A000: a record could match several rows of "topology"; in a materialized view, JOIN ... ON must set each of (meter bigint) equal to a value of its type
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN AS_OF(feeders, ts) ON feeder = kw OR feeder = 1 GROUP BY 1;
> ERROR 0A000: a record could match several rows of "feeders"; in a materialized view, JOIN ... ON must set each of (feeder smallint) equal to a value of its type
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN AS_OF(topology, window_end) USING (meter) GROUP BY 1;
> ERROR 0A000: in a materialized view, the time of AS_OF must be the event time; write AS_OF(topology, ts)
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN AS_OF(topology, now()) USING (meter) GROUP BY 1;
> ERROR 0A000: now() and its kin are not supported here: no recomputation could repeat them
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') FULL JOIN AS_OF(topology, '2025-01-01') USING (meter) GROUP BY 1;
> ERROR 0A000: a materialized view must start from its records; write FROM TUMBLE(...) or HOP(...), and then JOIN or LEFT JOIN AS_OF(topology, ...)
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN AS_OF(topology, ts) t ON t.meter = kw GROUP BY 1;
> ERROR 0A000: a materialized view must join "topology" on the hash key of "r", (meter bigint); only a dimension without colocate_with joins on other values
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(events, ts, '1 s') JOIN AS_OF(topology, ts) USING (meter) GROUP BY 1;
> ERROR 0A000: a materialized view of "events" cannot join "topology", which is colocated with another table; use a dimension WITH (colocate_with = 'events'), or one without colocate_with
CREATE MATERIALIZED VIEW v AS SELECT window_end, cents FROM (SELECT window_end FROM TUMBLE(r, ts, '1 s') GROUP BY 1) g, AS_OF(price, window_end);
> ERROR 0A000: a materialized view can join only records with AS_OF or PREVIOUS, and not groups or another view's rows; join in the query that reads the table, or when you read the view

ALTER TABLE topology ADD COLUMN phase int;
> ERROR 2BP01: new records would no longer put that field in column "extra", which is read by materialized view phases; drop the view, alter the table and create the view again, in one transaction
ALTER TABLE topology ADD COLUMN street text;
> ALTER TABLE
DROP TABLE price;
> ERROR 2BP01: cannot drop table price because load depends on it; use CASCADE
DROP TABLE topology CASCADE;
> DROP TABLE
SELECT view_name FROM millrace.views;
> noted
