-- time_bucket, max_by and min_by, which PostgreSQL lacks.
SELECT time_bucket('5 minutes', timestamptz '2026-03-29 01:07:30Z'), time_bucket('1 week', timestamptz '2026-03-29 01:07Z'),
  time_bucket('3 months', timestamptz '1999-12-31 23:00Z'), time_bucket('5 years', timestamp '2026-03-29'), time_bucket('2 days', date '2026-03-29');
> 2026-03-29 01:05:00+00 | 2026-03-23 00:00:00+00 | 1999-10-01 00:00:00+00 | 2025-01-01 00:00:00 | 2026-03-29
SELECT time_bucket('1 day', timestamptz '2026-03-29 22:30Z', 'Europe/Berlin'), time_bucket('1 month', timestamptz '2026-03-31 22:30Z', 'Europe/Berlin'),
  time_bucket('1 hour', timestamptz '2026-01-01 00:10Z', 'Asia/Kolkata'),
  time_bucket('1 week', timestamptz '2026-03-29 12:00Z', 'Europe/Berlin', timestamptz '2026-01-04 00:00+01');
> 2026-03-29 22:00:00+00 | 2026-03-31 22:00:00+00 | 2025-12-31 23:30:00+00 | 2026-03-28 23:00:00+00
SELECT time_bucket('1 hour', timestamptz '2026-01-01 00:10Z', interval '15 minutes'), time_bucket('1 year', date '2026-03-29', date '2000-04-09'),
  time_bucket(10, -7), time_bucket(10, 27::bigint, 5), time_bucket(NULL, now());
> 2025-12-31 23:15:00+00 | 2025-04-09 | -10 | 25 | NULL
SELECT time_bucket(width, timestamptz '2026-05-05 05:05Z') FROM (VALUES (interval '2 hours'), ('2 months')) w (width);
> 2026-05-05 04:00:00+00
> 2026-05-01 00:00:00+00
-- The origin of months gives their day and hour too.
SELECT time_bucket('1 month', t, timestamptz '2026-01-15 06:00Z'), time_bucket('1 month', t, 'Europe/Berlin', timestamptz '2026-01-15 06:00+01'),
  time_bucket(width, t, timestamptz '2026-01-15 06:00Z')
  FROM (VALUES (timestamptz '2026-04-15 05:59Z', interval '3 months'), ('2026-04-15 06:00Z', '1 day')) times (t, width);
> 2026-03-15 06:00:00+00 | 2026-04-15 04:00:00+00 | 2026-01-15 06:00:00+00
> 2026-04-15 06:00:00+00 | 2026-04-15 04:00:00+00 | 2026-04-15 06:00:00+00
SELECT time_bucket('1 month', now(), timestamptz '2026-01-29Z');
> ERROR 0A000: buckets of months cannot begin on a day that some months lack
SELECT time_bucket('0 s', now());
> ERROR 22023: period must be greater than 0
SELECT time_bucket('1 month 1 day', now());
> ERROR 0A000: month intervals cannot have day or time component
SELECT time_bucket('1 hour', current_date);
> ERROR 0A000: the buckets of dates must be whole days long
-- No bucket starts after its time. Each pass of a repeated hour has its own, but a day whose midnight is repeated stays whole.
SELECT time_bucket('15 minutes', ts, 'Europe/Berlin'), time_bucket('40 minutes', ts, 'Europe/Berlin', timestamptz '2026-01-01 00:30+01'),
  time_bucket('1 day', ts, 'Atlantic/Azores')
  FROM (VALUES (timestamptz '2026-03-29 01:05Z'), ('2026-10-25 00:35Z'), ('2026-10-25 01:35Z')) times (ts);
> 2026-03-29 01:00:00+00 | 2026-03-29 01:00:00+00 | 2026-03-29 01:00:00+00
> 2026-10-25 00:30:00+00 | 2026-10-25 00:30:00+00 | 2026-10-25 00:00:00+00
> 2026-10-25 01:30:00+00 | 2026-10-25 01:30:00+00 | 2026-10-25 00:00:00+00
-- Without a zone it goes by UTC, whatever the session's.
SET TimeZone = 'Asia/Tokyo';
> SET
SELECT time_bucket('1 day', timestamptz '2026-03-29 20:00Z'), time_bucket('1 month', timestamptz '2026-03-31 20:00Z');
> 2026-03-29 09:00:00+09 | 2026-03-01 09:00:00+09
SET TimeZone = 'UTC';
> SET

CREATE TABLE r (id int, ts timestamptz, kw float8, note text, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 3);
> CREATE TABLE
CREATE MATERIALIZED VIEW peaks AS SELECT window_end, max_by(note, kw) AS high, min_by(note, kw) AS low, max_by(kw, ts) AS latest
  FROM TUMBLE(r, ts, '1 minute') GROUP BY 1;
> CREATE MATERIALIZED VIEW
INSERT INTO r VALUES (1, '2026-01-01 00:00:01', 5, 'a'), (2, '2026-01-01 00:00:02', 5, 'ab'), (3, '2026-01-01 00:00:03', 5, NULL),
  (4, '2026-01-01 00:00:04', 0, 'c'), (5, '2026-01-01 00:00:05', '-0', 'cd'), (6, '2026-01-01 00:00:05', 0, NULL), (7, '2026-01-01 00:00:05', NULL, 'z'),
  (1, '2026-01-01 00:01:01', NULL, 'x'), (1, '2026-01-01 00:02:01', 1, NULL), (2, '2026-01-01 00:02:02', 0, 'y');
> INSERT 0 10
SELECT time_bucket('1 minute', ts), max_by(note, kw), min_by(note, kw), max_by(id, kw), min_by(id, kw), min_by(kw, note) FILTER (WHERE id > 1)
  FROM r GROUP BY 1 ORDER BY 1;
> 2026-01-01 00:00:00+00 | ab | cd | 3 | 6 | 5
> 2026-01-01 00:01:00+00 | NULL | NULL | NULL | NULL | NULL
> 2026-01-01 00:02:00+00 | NULL | y | 1 | 2 | 0
SELECT high, low, latest FROM peaks ORDER BY window_end;
> ab | cd | -0
> NULL | NULL | NULL
> NULL | y | 0
DELETE FROM r WHERE note IN ('ab', 'cd');
> DELETE 2
SELECT high, low FROM peaks ORDER BY window_end LIMIT 1;
> a | c
SELECT id, max_by(id, kw) OVER (ORDER BY ts, id ROWS 1 PRECEDING) FROM r WHERE ts < '2026-01-01 00:01' ORDER BY ts, id;
> 1 | 1
> 3 | 3
> 4 | 3
> 6 | 6
> 7 | 6
SELECT max_by(id) FROM r;
> ERROR 42883: function max_by(integer) does not exist

-- Arguments by name.
SELECT time_bucket('1 day', t, timezone => 'Europe/Berlin'), time_bucket('1 day', t, origin => '2026-01-01 06:00Z'),
  time_bucket('1 day', t, "offset" => '1 hour'), time_bucket('1 day', t, origin => '2026-01-01 06:00Z', zone => 'Asia/Tokyo'),
  time_bucket(10, 17, "offset" => 2) FROM (SELECT timestamptz '2026-03-02 00:30Z' AS t) one;
> 2026-03-01 23:00:00+00 | 2026-03-01 06:00:00+00 | 2026-03-01 01:00:00+00 | 2026-03-01 06:00:00+00 | 12
SELECT time_bucket('1 day', now(), origin => interval '1 hour');
> ERROR 42804: a value of type timestamp with time zone is needed, but the expression is of type interval
SELECT time_bucket('1 day', now(), start => now());
> ERROR 42883: time_bucket takes a width and a time, and then timezone, origin or "offset" by name
