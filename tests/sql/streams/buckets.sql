-- time_bucket, max_by and min_by, which PostgreSQL lacks.
SELECT time_bucket('5 minutes', timestamptz '2026-03-29 01:07:30Z'), time_bucket('1 week', timestamptz '2026-03-29 01:07Z'),
  time_bucket('3 months', timestamptz '1999-12-31 23:00Z'), time_bucket('5 years', timestamp '2026-03-29'), time_bucket('2 days', date '2026-03-29');
SELECT time_bucket('1 day', timestamptz '2026-03-29 22:30Z', 'Europe/Berlin'), time_bucket('1 month', timestamptz '2026-03-31 22:30Z', 'Europe/Berlin'),
  time_bucket('1 hour', timestamptz '2026-01-01 00:10Z', 'Asia/Kolkata'),
  time_bucket('1 week', timestamptz '2026-03-29 12:00Z', 'Europe/Berlin', timestamptz '2026-01-04 00:00+01');
SELECT time_bucket('1 hour', timestamptz '2026-01-01 00:10Z', interval '15 minutes'), time_bucket('1 year', date '2026-03-29', date '2000-04-09'),
  time_bucket(10, -7), time_bucket(10, 27::bigint, 5), time_bucket(NULL, now());
SELECT time_bucket(width, timestamptz '2026-05-05 05:05Z') FROM (VALUES (interval '2 hours'), ('2 months')) w (width);
SELECT time_bucket('0 s', now());
SELECT time_bucket('1 month 1 day', now());
SELECT time_bucket('1 hour', current_date);
-- Without a zone it goes by UTC, whatever the session's.
SET TimeZone = 'Asia/Tokyo';
SELECT time_bucket('1 day', timestamptz '2026-03-29 20:00Z'), time_bucket('1 month', timestamptz '2026-03-31 20:00Z');
SET TimeZone = 'UTC';

CREATE TABLE r (id int, ts timestamptz, kw float8, note text, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 3);
CREATE MATERIALIZED VIEW peaks AS SELECT window_end, max_by(note, kw) AS high, min_by(note, kw) AS low, max_by(kw, ts) AS latest
  FROM TUMBLE(r, ts, '1 minute') GROUP BY 1;
INSERT INTO r VALUES (1, '2026-01-01 00:00:01', 5, 'a'), (2, '2026-01-01 00:00:02', 5, 'ab'), (3, '2026-01-01 00:00:03', 5, NULL),
  (4, '2026-01-01 00:00:04', 0, 'c'), (5, '2026-01-01 00:00:05', '-0', 'cd'), (6, '2026-01-01 00:00:05', 0, NULL), (7, '2026-01-01 00:00:05', NULL, 'z'),
  (1, '2026-01-01 00:01:01', NULL, 'x'), (1, '2026-01-01 00:02:01', 1, NULL), (2, '2026-01-01 00:02:02', 0, 'y');
CALL seal('r', '2026-01-01 00:05');
SELECT time_bucket('1 minute', ts), max_by(note, kw), min_by(note, kw), max_by(id, kw), min_by(id, kw), min_by(kw, note) FILTER (WHERE id > 1)
  FROM r GROUP BY 1 ORDER BY 1;
SELECT high, low, latest FROM peaks ORDER BY window_end;
DELETE FROM r WHERE note IN ('ab', 'cd');
SELECT high, low FROM peaks ORDER BY window_end LIMIT 1;
SELECT id, max_by(id, kw) OVER (ORDER BY ts, id ROWS 1 PRECEDING) FROM r WHERE ts < '2026-01-01 00:01' ORDER BY ts, id;
SELECT max_by(id) FROM r;
