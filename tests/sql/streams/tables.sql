-- Defining stream tables, and what becomes of their records. The clock starts at 2026-01-01 00:00 UTC.
CREATE TABLE t (id int, ts timestamptz) WITH (event_time = 'ts');
> ERROR 42P16: a stream table needs a primary key that includes its event time, "ts"
CREATE TABLE t (id int PRIMARY KEY, ts timestamptz) WITH (event_time = 'ts');
> ERROR 42P16: a stream table needs a primary key that includes its event time, "ts"
CREATE TABLE t (id int, ts date, PRIMARY KEY (id, ts)) WITH (event_time = 'ts');
> ERROR 42P16: the column in event_time must have type timestamp with time zone
CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (lateness = '1 s');
> ERROR 42P16: a table with options or partitions needs the option event_time or valid_from
CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', latenes = '1 s');
> ERROR 22023: unrecognized table option "latenes"; there are event_time, lateness, retention, partitions, version_column, open_column, zone, allowed_lateness, frozen_before, max_ahead, feed_timeout, idle_advance, valid_from and colocate_with
CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', lateness = '1 month');
> ERROR 0A000: giving lateness in months or years is not supported
CREATE TABLE t (id int, ts timestamptz, n int, PRIMARY KEY (id, ts)) PARTITION BY HASH (n) WITH (event_time = 'ts');
> ERROR 42P16: PARTITION BY column "n" is not in the primary key
CREATE TABLE t (id int, ts timestamptz, n int, extra jsonb, PRIMARY KEY (id, ts))
  WITH (event_time = 'ts', lateness = '10 seconds', retention = '7 days', partitions = 3, open_column = 'extra',
        allowed_lateness = '0');
> CREATE TABLE
CREATE TABLE t (id int);
> ERROR 42P07: relation "t" already exists
CREATE TABLE t_aside (id int);
> ERROR 42P07: relation "t_aside" already exists
DROP TABLE t_aside;
> ERROR 42809: "t_aside" is part of its table, and is dropped with it
INSERT INTO t_aside VALUES (1);
> ERROR 42809: "t_aside" is not a stream table
CREATE TABLE u_aside (id int);
> CREATE TABLE
CREATE TABLE u (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts');
> ERROR 42710: relation "u_aside" has the name that the table needs for its records set aside
CREATE TABLE IF NOT EXISTS t (id int);
> CREATE TABLE
> WARNING: relation "t" already exists, skipping

INSERT INTO t VALUES (1, '2025-12-31 23:00', 1), (2, '2025-12-31 23:00', 2);
> INSERT 0 2
-- A duplicate is as good as saved.
INSERT INTO t VALUES (1, '2025-12-31 23:00', 1);
> INSERT 0 1
INSERT INTO t VALUES (NULL, '2025-12-31 23:00', 1);
> ERROR 23502: null value in column "id" of relation "t" violates not-null constraint
CALL seal('t', '2025-12-31 23:30');
> CALL
-- The rows that can be saved are, and the rest are set aside.
INSERT INTO t VALUES (1, '2025-12-31 23:00', 9), (3, '2025-12-31 23:10', 3), (4, '2025-12-31 23:40', 4),
  (5, '2026-01-02', 5), (6, '2025-01-01', 6);
> ERROR 22000: 4 rows were set aside (1 late, 1 future, 1 expired, 1 conflict); 1 saved. See t_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before
SET millrace.on_error = 'aside';
> SET
SET millrace.feed = 'north';
> SET
INSERT INTO t VALUES (3, '2025-12-31 23:10', 3), (7, '2025-12-31 23:20', 7);
> INSERT 0 0
> WARNING: 2 rows were set aside (2 late); 0 saved. See t_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before
ALTER TABLE t ADD COLUMN note text, SET (lateness = '1 minute'), RESET (retention);
> ALTER TABLE
SELECT id, n, note, aside_reason, aside_feed FROM t_aside ORDER BY id;
> 1 | 9 | NULL | conflict | NULL
> 3 | 3 | NULL | late | NULL
> 5 | 5 | NULL | future | NULL
> 6 | 6 | NULL | expired | NULL
> 7 | 7 | NULL | late | north
CALL restate('t', '2025-12-31 23:00', '2025-12-31 23:15');
> CALL
SELECT id, n, note FROM t ORDER BY id;
> 1 | 1 | NULL
> 2 | 2 | NULL
> 3 | 3 | NULL
> 4 | 4 | NULL
SELECT first(n), last(n) FROM t;
> 1 | 4

CALL open_feed('t', 'south');
> CALL
CALL close_feed('t', 'north');
> CALL
SELECT table_name, feed, state, holds_watermark FROM millrace.feeds ORDER BY feed;
> t | north | closed | f
> t | south | open | t
SELECT table_name, watermark, records, partitions, lateness, retention FROM millrace.tables;
> t | 2025-12-31 23:30:00+00 | 4 | 3 | 00:01:00 | NULL
SELECT role, count(*) FROM millrace.replicas GROUP BY role ORDER BY role;
> follower | 6
> leader | 3
SELECT node, state FROM millrace.nodes ORDER BY node;
> n0:1 | up
> n1:1 | up
> n2:1 | up

UPDATE t SET n = 0;
> ERROR 55000: records of "t" cannot be changed in time that frozen_before, allowed_lateness or retention has closed; leave them out by a condition on "ts"
ALTER TABLE t SET (partitions = 8);
> ERROR 0A000: changing a table's partitions is not supported
ALTER TABLE t ALTER COLUMN n TYPE text;
> ERROR 0A000: ALTER TABLE other than ADD COLUMN, DROP COLUMN, RENAME, and SET or RESET on a stream table, is not supported
CALL pause_merges('1 second');
> CALL
CALL pause_merges('2 days');
> ERROR 22023: merges can be paused for 0 to 12 hours
CALL seal('t');
> ERROR 42883: the arguments of seal are (table, through)
CALL seal('u', now());
> ERROR 42P01: relation "u" does not exist

BEGIN;
> BEGIN
SELECT count(*) FROM t;
> 4
ROLLBACK;
> ROLLBACK
BEGIN;
> BEGIN
INSERT INTO t VALUES (8, '2025-12-31 23:50');
> INSERT 0 1
ROLLBACK;
> ERROR 0A000: ROLLBACK cannot undo writes to a stream table: each was saved when its statement returned
BEGIN READ ONLY;
> BEGIN
INSERT INTO t VALUES (9, '2025-12-31 23:50');
> ERROR 25006: cannot write in a read-only transaction
ROLLBACK;
> ROLLBACK
DROP TABLE t;
> DROP TABLE
DROP TABLE IF EXISTS t;
> DROP TABLE
> WARNING: relation "t" does not exist, skipping

CREATE TABLE named (ts timestamptz PRIMARY KEY, aside_at timestamptz) WITH (event_time = 'ts');
> ERROR 42701: column name "aside_at" is needed for the table's records set aside
CREATE TABLE named (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 1);
> CREATE TABLE
ALTER TABLE named ADD COLUMN aside_reason text;
> ERROR 42701: column name "aside_reason" is needed for the table's records set aside
CREATE TABLE keyed (key jsonb, ts timestamptz, PRIMARY KEY (key, ts)) WITH (event_time = 'ts');
> ERROR 0A000: jsonb in the primary key of a stream table is not supported

CREATE TABLE ruled (ts timestamptz PRIMARY KEY, seen timestamptz DEFAULT now()) WITH (event_time = 'ts');
> ERROR 0A000: a DEFAULT that depends on the time or the session, in a stream table or dimension, is not supported
CREATE TABLE ruled (ts timestamptz PRIMARY KEY DEFAULT '2000-01-01Z') WITH (valid_from = 'ts');
> ERROR 0A000: a DEFAULT for the column in event_time, valid_from or open_column is not supported
CREATE TABLE ruled (ts timestamptz PRIMARY KEY, x jsonb DEFAULT '{}') WITH (event_time = 'ts', open_column = 'x');
> ERROR 0A000: a DEFAULT for the column in event_time, valid_from or open_column is not supported
CREATE TABLE ruled WITH (event_time = 'ts') AS SELECT now() AS ts;
> ERROR 0A000: CREATE TABLE AS with options (create a stream table, then INSERT into it) is not supported
CREATE TABLE ruled (ts timestamptz PRIMARY KEY, kw int DEFAULT NULL) WITH (event_time = 'ts', partitions = 1);
> CREATE TABLE
ALTER TABLE ruled ADD COLUMN phases int DEFAULT 3;
> ERROR 0A000: adding a column with a DEFAULT to a stream table or dimension is not supported
ALTER TABLE ruled RENAME kw TO load;
> ERROR 0A000: renaming a column of a stream table or dimension, whose senders go by its name, is not supported
