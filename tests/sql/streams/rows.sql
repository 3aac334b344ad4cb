-- Views of rows.
CREATE TABLE r (id int, ts timestamptz, volts numeric(5,1), ok boolean, tag uuid, doc jsonb, note text, PRIMARY KEY (id, ts)) WITH (event_time = 'ts');
> CREATE TABLE
CREATE TABLE sites (id int, since timestamptz, site text, PRIMARY KEY (id, since)) WITH (valid_from = 'since');
> CREATE TABLE
INSERT INTO sites VALUES (1, '2025-01-01', 'north'), (1, '2025-06-01 00:00:01', 'south');
> INSERT 0 2
INSERT INTO r VALUES (1, '2025-06-01 00:00', 200, true, '00000000-0000-0000-0000-000000000001', '{"a": 1.50}', 'x'),
  (1, '2025-06-01 00:00:00.5', 230, false, NULL, 'null', NULL), (2, '2025-06-01 00:00:00.25', 190, NULL, NULL, NULL, ''),
  (1, '2025-06-01 00:00:01', 206.9, false, 'ffffffff-ffff-ffff-ffff-ffffffffffff', '[]', 'y'), (3, '2025-06-01 00:01:30', 0, true, NULL, NULL, 'z');
> INSERT 0 5
CALL seal('r', '2025-06-01 00:01');
> CALL
CREATE MATERIALIZED VIEW sags AS SELECT * FROM r WHERE volts < 207;
> CREATE MATERIALIZED VIEW
SELECT * FROM sags ORDER BY ts;
> 1 | 2025-06-01 00:00:00+00 | 200.0 | t | 00000000-0000-0000-0000-000000000001 | {"a": 1.50} | x | final
> 2 | 2025-06-01 00:00:00.25+00 | 190.0 | NULL | NULL | NULL |  | final
> 1 | 2025-06-01 00:00:01+00 | 206.9 | f | ffffffff-ffff-ffff-ffff-ffffffffffff | [] | y | final
> 3 | 2025-06-01 00:01:30+00 | 0.0 | t | NULL | NULL | z | provisional

-- Conditions on the time choose the windows, and a query that needs none reads the table.
SELECT id, ts, window_status FROM sags WHERE ts > '2025-06-01 00:00' AND ts <= '2025-06-01 00:00:01' ORDER BY ts DESC LIMIT 5;
> 1 | 2025-06-01 00:00:01+00 | final
> 2 | 2025-06-01 00:00:00.25+00 | final
EXPLAIN SELECT * FROM sags WHERE ts >= '2025-06-01 00:00:00.25' AND ts < '2025-06-01 00:00:02' ORDER BY ts DESC LIMIT 1;
> Read view sags, windows ending from 2025-06-01T00:00:00.250001Z before 2025-06-01T00:00:02.000001Z, newest first
> Filter: ((ts >= '2025-06-01 00:00:00.25+00') AND (ts < '2025-06-01 00:00:02+00'))
> Sort: ts DESC; first 1
> Limit: 1, offset 0
> Pane set: not shared
>   Filter: (volts < 207.0)
>   Group key: id, ts
>   States: max(ok), max(volts), max(note), max(tag), max(doc)
EXPLAIN SELECT max(volts) FROM sags WHERE id = 1;
> On the leaders of 1 of 18 partitions:
>   Scan r (id, ts, volts)
>   Use summaries where a key's hour has one value of: volts
>   Filter: ((volts < 207.0) AND (id = 1))
>   Partial aggregate: max(volts)
> Merge aggregates: max(volts)
SELECT count(*), max(ts), (SELECT max(ts) FROM sags WHERE window_status = 'final' AND ts < '2025-06-01 00:00:01') FROM sags;
> 4 | 2025-06-01 00:01:30+00 | 2025-06-01 00:00:00.25+00
SELECT id, 1 / (volts - 230) < 0 FROM sags WHERE 1 / (volts - 230) < 0 ORDER BY ts;
> 1 | t
> 2 | t
> 1 | t
> 3 | t
SELECT id, ts, window_status, window_end FROM subscribe('sags', emit => 'final', since => '2025-06-01') LIMIT 3;
> 1 | 2025-06-01 00:00:00+00 | final | 2025-06-01 00:00:01+00
> 2 | 2025-06-01 00:00:00.25+00 | final | 2025-06-01 00:00:01+00
> 1 | 2025-06-01 00:00:01+00 | final | 2025-06-01 00:00:02+00

-- Joins, subqueries and windows of its own.
CREATE MATERIALIZED VIEW placed AS SELECT id, ts, upper(site) AS site, doc ->> 'a' AS a FROM r LEFT JOIN AS_OF(sites, ts) USING (id) WHERE ok IS NOT TRUE;
> CREATE MATERIALIZED VIEW
SELECT * FROM placed ORDER BY ts;
> 2 | 2025-06-01 00:00:00.25+00 | NULL | NULL | final
> 1 | 2025-06-01 00:00:00.5+00 | NORTH | NULL | final
> 1 | 2025-06-01 00:00:01+00 | SOUTH | NULL | final
SELECT id, site FROM placed ORDER BY ts;
> 2 | NULL
> 1 | NORTH
> 1 | SOUTH
CREATE MATERIALIZED VIEW nested (k, at, ratio) AS WITH live AS (SELECT * FROM r WHERE volts <> 0) SELECT * FROM (SELECT id, ts, round(460 / volts, 1) AS q FROM live) s WHERE q > 2;
> CREATE MATERIALIZED VIEW
SELECT * FROM nested ORDER BY at;
> 1 | 2025-06-01 00:00:00+00 | 2.3 | final
> 2 | 2025-06-01 00:00:00.25+00 | 2.4 | final
> 1 | 2025-06-01 00:00:01+00 | 2.2 | final
CREATE MATERIALIZED VIEW minutes AS SELECT window_end, ts - window_start AS age, id, ts FROM TUMBLE(r, ts, '1 minute', closed => 'right');
> CREATE MATERIALIZED VIEW
SELECT * FROM minutes ORDER BY ts;
> 2025-06-01 00:00:00+00 | 00:01:00 | 1 | 2025-06-01 00:00:00+00 | final
> 2025-06-01 00:01:00+00 | 00:00:00.25 | 2 | 2025-06-01 00:00:00.25+00 | provisional
> 2025-06-01 00:01:00+00 | 00:00:00.5 | 1 | 2025-06-01 00:00:00.5+00 | provisional
> 2025-06-01 00:01:00+00 | 00:00:01 | 1 | 2025-06-01 00:00:01+00 | provisional
> 2025-06-01 00:02:00+00 | 00:00:30 | 3 | 2025-06-01 00:01:30+00 | provisional
SELECT window_end, age FROM minutes WHERE ts = '2025-06-01 00:00';
> 2025-06-01 00:00:00+00 | 00:01:00
SELECT * FROM minutes WHERE ts = '2025-06-01 00:00';
> 2025-06-01 00:00:00+00 | 00:01:00 | 1 | 2025-06-01 00:00:00+00 | final
BEGIN;
> BEGIN
CREATE MATERIALIZED VIEW draft AS SELECT id, ts, tag, doc FROM r WHERE ok;
> CREATE MATERIALIZED VIEW
SELECT * FROM draft ORDER BY ts;
> 1 | 2025-06-01 00:00:00+00 | 00000000-0000-0000-0000-000000000001 | {"a": 1.50} | provisional
> 3 | 2025-06-01 00:01:30+00 | NULL | NULL | provisional
ROLLBACK;
> ROLLBACK

-- Views on it go by the event time.
CREATE MATERIALIZED VIEW per_minute AS SELECT window_end, count(*), first(note), last(volts) FROM TUMBLE(sags, ts, '1 minute') GROUP BY 1;
> CREATE MATERIALIZED VIEW
SELECT * FROM per_minute ORDER BY 1;
> 2025-06-01 00:01:00+00 | 3 | x | 206.9 | final
> 2025-06-01 00:02:00+00 | 1 | z | 0.0 | provisional
CREATE MATERIALIZED VIEW deep AS SELECT ts, id, 207 - volts AS depth FROM sags WHERE volts < 205;
> CREATE MATERIALIZED VIEW
SELECT * FROM deep ORDER BY 1;
> 2025-06-01 00:00:00+00 | 1 | 7.0 | final
> 2025-06-01 00:00:00.25+00 | 2 | 17.0 | final
> 2025-06-01 00:01:30+00 | 3 | 207.0 | provisional
CREATE MATERIALIZED VIEW hours AS SELECT window_end, count(*) FROM TUMBLE(minutes, ts, '1 hour', closed => 'right') GROUP BY 1;
> CREATE MATERIALIZED VIEW
SELECT * FROM hours ORDER BY 1;
> 2025-06-01 00:00:00+00 | 1 | final
> 2025-06-01 01:00:00+00 | 4 | provisional
CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FROM TUMBLE(sags, ts, '1 hour', closed => 'right') GROUP BY 1;
> ERROR 0A000: a materialized view over "sags" must have windows that are closed on the same side as that one's; define "sags" over TUMBLE(..., '1 second', closed => 'right'), or read the table
CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FROM TUMBLE(minutes, ts, '1 hour') GROUP BY 1;
> ERROR 0A000: a materialized view over "minutes" must have windows that are closed on the same side as that one's; define "minutes" over TUMBLE(..., '1 second', closed => 'left'), or read the table
CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FROM TUMBLE(sags, ts, '1.5 seconds') GROUP BY 1;
> ERROR 22023: each window of "sags" must lie inside whole windows of the new view, but the one from 2024-01-01T00:00:01Z to 2024-01-01T00:00:02Z would be cut; use multiples of its size, and its zone and offset
CREATE MATERIALIZED VIEW v AS SELECT * FROM per_minute WHERE count > 1;
> ERROR 0A000: a materialized view without GROUP BY over "per_minute", whose rows are groups, is not supported; add a HAVING to that one's query, or follow it with SELECT * FROM subscribe(per_minute) WHERE ...
CREATE OR REPLACE MATERIALIZED VIEW placed AS SELECT id, ts, site, note AS a, ok FROM r JOIN AS_OF(sites, ts) USING (id);
> CREATE MATERIALIZED VIEW
SELECT * FROM placed ORDER BY ts;
> 1 | 2025-06-01 00:00:00+00 | north | x | t | final
> 1 | 2025-06-01 00:00:00.5+00 | north | NULL | f | final
> 1 | 2025-06-01 00:00:01+00 | south | y | f | final

-- What cannot stand says what to write instead.
CREATE MATERIALIZED VIEW v AS SELECT id + 0 AS id, volts FROM r;
> ERROR 0A000: a materialized view without GROUP BY must show the primary key of its table, (id, ts), which tells its rows apart; add id, ts to its select list
CREATE MATERIALIZED VIEW v AS SELECT * FROM HOP(r, ts, '1 s', '2 s');
> ERROR 0A000: HOP without GROUP BY, where TUMBLE would show each record once, in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM r WHERE ts > now();
> ERROR 0A000: now() and its kin are not supported here: no recomputation could repeat them
CREATE MATERIALIZED VIEW v AS SELECT * FROM r WHERE id IN (SELECT id FROM sites);
> ERROR 0A000: a subquery, or a join without AS_OF, in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM r, jsonb_array_elements(doc);
> ERROR 0A000: a subquery, or a join without AS_OF, in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM r UNION ALL SELECT * FROM r;
> ERROR 0A000: a materialized view that is not directly over a stream table or materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM r_aside;
> ERROR 0A000: a materialized view that is not directly over a stream table or materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM sites;
> ERROR 0A000: a materialized view over a dimension, which has no watermark, is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM r ORDER BY volts LIMIT 10;
> ERROR 0A000: ORDER BY, LIMIT or a window function in a materialized view without GROUP BY is not supported; for each window's top records, write SELECT ... FROM TUMBLE(r, ts, '1 minute') GROUP BY window_end, id, ts ORDER BY max(...) DESC LIMIT 10; for each key's latest, CREATE VIEW latest AS SELECT DISTINCT ON (id) * FROM r WHERE ts > now() - INTERVAL '1 day' ORDER BY id, ts DESC
CREATE MATERIALIZED VIEW v AS SELECT DISTINCT ON (id) * FROM r ORDER BY id, ts DESC;
> ERROR 0A000: DISTINCT ON in a materialized view is not supported, since a key's latest row may be of any age; ask for it when you read: CREATE VIEW latest AS SELECT DISTINCT ON (id) * FROM r WHERE ts > now() - INTERVAL '1 day' ORDER BY id, ts DESC
CREATE MATERIALIZED VIEW v AS SELECT id, ts, volts - lag(volts) OVER (PARTITION BY id ORDER BY ts) AS step FROM r;
> ERROR 0A000: lag() or lead() in a materialized view is not supported, since the other row may be any distance away; for a key's previous record, write SELECT ... FROM r r LEFT JOIN PREVIOUS(r, r.ts, within => '1 hour') p USING (id)
CREATE MATERIALIZED VIEW v AS SELECT id, count(*) FROM SESSION(r, ts, '10 minutes') GROUP BY 1;
> ERROR 0A000: SESSION windows are not supported, since one late record can move any number of them; to hear when a key falls silent for ten minutes and when it returns, write CREATE MATERIALIZED VIEW silence AS SELECT window_end, id, max(ts) < window_start + INTERVAL '1 minute' AS is_silent FROM HOP(r, ts, '1 minute', '11 minutes') GROUP BY window_start, window_end, id HAVING max(ts) < window_start + INTERVAL '1 minute' OR min(ts) >= window_end - INTERVAL '1 minute'
CREATE MATERIALIZED VIEW v AS SELECT id, count(*) FROM r GROUP BY id, SESSION(ts, INTERVAL '10 minutes');
> ERROR 0A000: SESSION windows are not supported, since one late record can move any number of them; to hear when a key falls silent for ten minutes and when it returns, write CREATE MATERIALIZED VIEW silence AS SELECT window_end, <key>, max(<event time>) < window_start + INTERVAL '1 minute' AS is_silent FROM HOP(<table>, <event time>, '1 minute', '11 minutes') GROUP BY window_start, window_end, <key> HAVING max(<event time>) < window_start + INTERVAL '1 minute' OR min(<event time>) >= window_end - INTERVAL '1 minute'
CREATE TABLE "Commands" (id int, sent timestamptz, PRIMARY KEY (id, sent)) WITH (event_time = 'sent');
> CREATE TABLE
CREATE MATERIALIZED VIEW v AS SELECT r.id, ts FROM r JOIN "Commands" c ON c.id = r.id AND sent BETWEEN ts - INTERVAL '1 minute' AND ts;
> ERROR 0A000: a join of two streams in a materialized view is not supported, since each has its own watermark; make the slower one a dimension, with CREATE TABLE "Commands" (...) WITH (valid_from = 'sent'), and write SELECT ... FROM r JOIN AS_OF("Commands", r.ts) USING (id); or keep both in one table, or join them in a plain CREATE VIEW
CREATE MATERIALIZED VIEW v AS SELECT r.id, r.ts FROM r JOIN r p ON p.id = r.id AND p.ts < r.ts;
> ERROR 0A000: joining a stream table to itself in a materialized view is not supported; for a key's previous record, write SELECT ... FROM r r LEFT JOIN PREVIOUS(r, r.ts, within => '1 hour') p USING (id)
CREATE MATERIALIZED VIEW v AS SELECT r.id, ts FROM r ASOF JOIN sites ON sites.id = r.id AND ts >= since;
> ERROR 0A000: ASOF JOIN is not supported; to join each row to the one that is in force at its time, create the other table WITH (valid_from = ...) and write JOIN AS_OF(<that table>, <time>) ON <its key>
SELECT * FROM subscribe('r');
> ERROR 42P01: "r" is a table, and only a materialized view can be followed; follow a view of its rows: CREATE MATERIALIZED VIEW r_rows AS SELECT * FROM r
CREATE PUBLICATION p FOR TABLE "Commands" WITH (connector = 'webhook', url = 'http://localhost/');
> ERROR 42809: "Commands" is a table, and only a materialized view can be followed; follow a view of its rows: CREATE MATERIALIZED VIEW "Commands_rows" AS SELECT * FROM "Commands"
