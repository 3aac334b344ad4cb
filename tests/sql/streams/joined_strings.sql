-- string_agg where PostgreSQL leaves the order open, and in views.
\ir ../standard/fixture.sql

SELECT string_agg(note, ','), string_agg(note, ',' ORDER BY site) FROM r;
> ,Z,a,a,b,é | a,b,é,a,Z,
SELECT string_agg(note, ',') FROM (SELECT note FROM r ORDER BY ts) sorted;
> ERROR 0A000: string_agg over a sorted subquery, without an ORDER BY of its own, is not supported
SELECT string_agg(note, ',') OVER (ORDER BY ts) FROM r;
> ERROR 0A000: string_agg as a window function is not supported
SELECT string_agg(DISTINCT note, id::text) FROM r;
> ERROR 0A000: the delimiter of string_agg(DISTINCT) must be constant
CREATE MATERIALIZED VIEW notes AS SELECT window_end, string_agg(note, ',' ORDER BY ts DESC) AS latest, string_agg(DISTINCT note, '') AS kinds FROM HOP(r, ts, '30 seconds', '1 minute') GROUP BY 1;
> CREATE MATERIALIZED VIEW
SELECT window_end, latest, kinds FROM notes ORDER BY 1;
> 2025-06-01 00:00:30+00 | b,é,a | abé
> 2025-06-01 00:01:00+00 | a,,b,é,a | abé
> 2025-06-01 00:01:30+00 | a, | a
> 2025-06-01 00:02:00+00 | NULL | NULL
> 2025-06-01 00:02:30+00 | Z | Z
INSERT INTO r VALUES (5, '2025-06-01 00:02:10', 10, 1, 'new'), (5, '2025-06-01 00:00:10', 10, 1, 'late');
> INSERT 0 2
DELETE FROM r WHERE id = 1 AND note = 'a';
> DELETE 1
UPDATE r SET note = 'Y' WHERE id = 4;
> UPDATE 1
SELECT window_end, latest, kinds FROM notes ORDER BY 1;
> 2025-06-01 00:00:30+00 | b,late,é | blateé
> 2025-06-01 00:01:00+00 | a,,b,late,é | ablateé
> 2025-06-01 00:01:30+00 | a, | a
> 2025-06-01 00:02:00+00 | NULL | NULL
> 2025-06-01 00:02:30+00 | new,Y | Ynew
-- A value that repeats counts each time.
SET millrace.query_memory = '8MB';
> SET
SELECT length(string_agg(repeat('x', 10000), ',')) FROM generate_series(1, 20000);
> ERROR 53200: the query needs more than its 8 MiB of memory on one node for rows that cannot spill, such as those of one group, window partition or join key
SELECT length(string_agg(DISTINCT repeat('x', 10000), ',')) FROM generate_series(1, 20000);
> 10000
