-- The types time and bytea, as columns, keys and defaults. src/expr/tests/cases.txt has their functions.
CREATE TABLE m (id bytea, due time, ts timestamptz, frame bytea DEFAULT 'a\\\000', since time DEFAULT '6:30 pm',
  PRIMARY KEY (id, due, ts)) WITH (event_time = 'ts', partitions = 3);
> CREATE TABLE
INSERT INTO m VALUES ('', '00:00', '2025-03-30 00:59:59Z'), ('\x00', '24:00', '2025-03-30 01:00Z');
> INSERT 0 2
INSERT INTO m VALUES ('\xff', interval '-1 hour', '2025-10-26 01:30Z', NULL, timestamp '2025-01-01 12:00:00.5'),
  ('\x00', '00:00', '2025-03-30 01:00Z', '\x80', NULL);
> INSERT 0 2
INSERT INTO m VALUES ('\000', '1:0:0', '2025-03-30 01:00Z', 'text'::text);
> ERROR 42804: a value of type bytea is needed, but the expression is of type text
INSERT INTO m VALUES ('\000', '240000', '2025-03-30 01:00Z') ON CONFLICT (id, due, ts) DO UPDATE SET frame = m.frame || 'z';
> INSERT 0 1
SELECT id, due, frame, since FROM m ORDER BY id DESC, due;
> \xff | 23:00:00 | NULL | 12:00:00.5
> \x00 | 00:00:00 | \x80 | NULL
> \x00 | 24:00:00 | \x615c007a | 18:30:00
> \x | 00:00:00 | \x615c00 | 18:30:00
SELECT frame FROM m WHERE frame IS NOT NULL ORDER BY 1;
> \x615c00
> \x615c007a
> \x80
SELECT count(*) FROM m WHERE id = '\x00' AND due = '24:00';
> 1
SELECT count(*) FROM m WHERE id = ANY ('{"\\x00","\\xff"}') AND due IN ('00:00', '23:00');
> 2
SELECT min(due), max(due), sum(due), avg(since), count(DISTINCT id), string_agg(id, '\x2c' ORDER BY id, due) FROM m;
> 00:00:00 | 24:00:00 | 47:00:00 | 16:20:00.166667 | 3 | \x2c002c002cff
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY frame), mode() WITHIN GROUP (ORDER BY due) FROM m;
> \x615c007a | 00:00:00
-- A frame does not go round the clock.
SELECT due, count(*) OVER (ORDER BY due RANGE BETWEEN '1 hour' PRECEDING AND '1 day 1 hour' FOLLOWING) FROM m ORDER BY 1;
> 00:00:00 | 2
> 00:00:00 | 2
> 23:00:00 | 2
> 24:00:00 | 2
SET TIME ZONE 'Europe/Berlin';
> SET
SELECT ts::time, (ts AT TIME ZONE 'UTC')::time, ts::date + due FROM m ORDER BY 1, 3;
> 01:59:59 | 00:59:59 | 2025-03-30 00:00:00
> 02:30:00 | 01:30:00 | 2025-10-26 23:00:00
> 03:00:00 | 01:00:00 | 2025-03-30 00:00:00
> 03:00:00 | 01:00:00 | 2025-03-31 00:00:00
SELECT localtime = now()::time, pg_typeof(localtime);
> t | time without time zone
RESET TIME ZONE;
> RESET
SELECT position('\x00'::bytea IN '\xff00'), substring('\xc3a4ff'::bytea FROM 2 FOR 1), trim('\x00'::bytea FROM '\x000100');
> 2 | \xa4 | \x01
SELECT convert_from('\xff', 'UTF8');
> ERROR 22021: invalid byte sequence for encoding "UTF8" in "\xff"
SELECT due + due FROM m;
> ERROR 42725: operator time without time zone + time without time zone is not unique
SELECT due FROM m UNION SELECT interval '1 hour';
> ERROR 42804: UNION types time without time zone and interval cannot be matched
CREATE TABLE copied AS SELECT DISTINCT id, since FROM m;
> SELECT 4
ALTER TABLE copied ADD COLUMN mark bytea DEFAULT '\x01', ADD COLUMN ends time without time zone DEFAULT 'allballs';
> ALTER TABLE
SELECT c.* FROM copied c JOIN m USING (id, since) ORDER BY 1;
> \x | 18:30:00 | \x01 | 00:00:00
> \x00 | 18:30:00 | \x01 | 00:00:00
> \xff | 12:00:00.5 | \x01 | 00:00:00
