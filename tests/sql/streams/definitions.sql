-- Definitions of stream tables and views wait for COMMIT. Records do not.
CREATE TABLE a (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
CREATE TABLE b (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
CREATE TABLE notes (note text);
> CREATE TABLE
INSERT INTO a VALUES (1, '2025-12-31 22:00');
> INSERT 0 1
INSERT INTO b VALUES (2, '2025-12-31 22:00');
> INSERT 0 1
CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FROM TUMBLE(b, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW

DROP TABLE a, b;
> ERROR 2BP01: cannot drop table b because v depends on it; use CASCADE
SELECT count(*) FROM a;
> 1
DROP MATERIALIZED VIEW v, a;
> ERROR 42809: "a" is not a materialized view

BEGIN;
> BEGIN
DROP MATERIALIZED VIEW v;
> DROP MATERIALIZED VIEW
CREATE MATERIALIZED VIEW v (hour, total) AS SELECT window_end, sum(k) FROM TUMBLE(b, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW
SELECT hour, total, window_status FROM v;
> 2025-12-31 23:00:00+00 | 2 | provisional
ALTER TABLE a ADD COLUMN kw int;
> ALTER TABLE
SELECT k, kw FROM a;
> 1 | NULL
SELECT kw, aside_reason FROM a_aside;
> SELECT 0
CREATE TABLE c (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
WITH twice AS MATERIALIZED (SELECT k FROM c) SELECT count(*) FROM twice, twice AS again;
> 0
SELECT * FROM subscribe('v');
> ERROR 0A000: subscribing to a view before its transaction has committed is not supported
ROLLBACK;
> ROLLBACK
SELECT * FROM v;
> 2025-12-31 23:00:00+00 | 1 | provisional
SELECT * FROM a;
> 1 | 2025-12-31 22:00:00+00
SELECT * FROM c;
> ERROR 42P01: relation "c" does not exist

-- A write saves what it needs, and no more.
BEGIN;
> BEGIN
CREATE TABLE before (n int);
> CREATE TABLE
DROP MATERIALIZED VIEW v;
> DROP MATERIALIZED VIEW
CREATE TABLE c (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2, allowed_lateness = '0');
> CREATE TABLE
CREATE MATERIALIZED VIEW cv AS SELECT window_end, count(*) FROM TUMBLE(c, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW
ALTER TABLE c ADD COLUMN kw int;
> ALTER TABLE
INSERT INTO c VALUES (1, '2025-12-31 22:00', 7);
> INSERT 0 1
CALL seal('c', '2025-12-31 23:00');
> CALL
SELECT * FROM cv;
> 2025-12-31 23:00:00+00 | 1 | final
ROLLBACK;
> ERROR 0A000: ROLLBACK cannot undo writes to a stream table: each was saved when its statement returned
SELECT * FROM c;
> 1 | 2025-12-31 22:00:00+00 | 7
SELECT count(*) FROM v;
> 1
SELECT * FROM before;
> ERROR 42P01: relation "before" does not exist

BEGIN;
> BEGIN
CREATE TABLE before (n int);
> CREATE TABLE
CREATE TABLE d (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
CREATE TABLE after (n int);
> CREATE TABLE
INSERT INTO after VALUES (2);
> INSERT 0 1
INSERT INTO d SELECT n, '2025-12-31 22:00' FROM after;
> INSERT 0 1
INSERT INTO before SELECT k - 1 FROM d;
> INSERT 0 1
CREATE MATERIALIZED VIEW dv AS SELECT window_end, sum(k) FROM TUMBLE(d, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW
COMMIT;
> COMMIT
SELECT * FROM before, after, dv;
> 1 | 2 | 2025-12-31 23:00:00+00 | 2 | provisional

BEGIN;
> BEGIN
DROP TABLE a;
> DROP TABLE
CREATE TABLE a (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
INSERT INTO a VALUES (9, '2025-12-31 22:00');
> ERROR 0A000: a write to "a" is saved at once, and so is the table, but its definition depends on other changes of this transaction (relation "a" already exists); COMMIT them first
COMMIT;
> ROLLBACK
SELECT k FROM a;
> 1

-- A block that has only saved records outlasts an error, since nothing could be undone.
BEGIN;
> BEGIN
INSERT INTO c VALUES (2, '2025-12-31 23:30', 1), (3, '2025-12-31 22:30', 1);
> ERROR 22000: 1 row was set aside (1 late); 1 saved. See c_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before
INSERT INTO c VALUES (4, '2025-12-31 23:30', 1);
> INSERT 0 1
INSERT INTO notes VALUES ('all is well');
> ERROR 25P02: a statement of this transaction has failed, so it can only read, and write to stream tables
COMMIT;
> COMMIT
BEGIN;
> BEGIN
INSERT INTO notes VALUES ('all is well');
> INSERT 0 1
SAVEPOINT s;
> SAVEPOINT
INSERT INTO c VALUES (5, '2025-12-31 23:30', 1);
> INSERT 0 1
ROLLBACK TO s;
> ERROR 0A000: ROLLBACK cannot undo writes to a stream table: each was saved when its statement returned
COMMIT;
> ERROR 0A000: ROLLBACK cannot undo writes to a stream table: each was saved when its statement returned
SELECT count(*), (SELECT count(*) FROM notes) FROM c;
> 4 | 0
TRUNCATE c;
> ERROR 0A000: TRUNCATE on a stream table (use DELETE) is not supported

-- A column cannot take an open field from a view.
CREATE TABLE solar (meter int, ts timestamptz, extra jsonb, PRIMARY KEY (meter, ts))
  WITH (event_time = 'ts', open_column = 'extra', partitions = 1);
> CREATE TABLE
CREATE MATERIALIZED VIEW solar_daily AS
  SELECT window_start, sum((extra ->> 'export_wh')::int), count(*) FILTER (WHERE extra #> '{Grid-Side,volts}' IS NULL)
  FROM TUMBLE(solar, ts, '1 day') WHERE extra ? 'tamper' GROUP BY 1;
> CREATE MATERIALIZED VIEW
ALTER TABLE solar ADD COLUMN export_wh int;
> ERROR 2BP01: new records would no longer put that field in column "extra", which is read by materialized view solar_daily; drop the view, alter the table and create the view again, in one transaction
ALTER TABLE solar ADD COLUMN grid_side jsonb;
> ERROR 2BP01: new records would no longer put that field in column "extra", which is read by materialized view solar_daily; drop the view, alter the table and create the view again, in one transaction
ALTER TABLE solar ADD COLUMN tamper boolean;
> ERROR 2BP01: new records would no longer put that field in column "extra", which is read by materialized view solar_daily; drop the view, alter the table and create the view again, in one transaction
ALTER TABLE solar RESET (open_column);
> ERROR 2BP01: new records would no longer put their fields in column "extra", which is read by materialized view solar_daily; drop the view, alter the table and create the view again, in one transaction
ALTER TABLE solar ADD COLUMN volts int;
> ALTER TABLE
CREATE MATERIALIZED VIEW solar_kinds AS SELECT window_start, extra FROM TUMBLE(solar, ts, '1 day') GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
ALTER TABLE solar ADD COLUMN amps int;
> ERROR 2BP01: new records would no longer put that field in column "extra", which is read by materialized view solar_kinds; drop the view, alter the table and create the view again, in one transaction
BEGIN;
> BEGIN
DROP MATERIALIZED VIEW solar_daily, solar_kinds;
> DROP MATERIALIZED VIEW
ALTER TABLE solar ADD COLUMN export_wh int;
> ALTER TABLE
CREATE MATERIALIZED VIEW solar_daily AS
  SELECT window_start, sum(coalesce(export_wh, (extra ->> 'export_wh')::int)) FROM TUMBLE(solar, ts, '1 day') GROUP BY 1;
> CREATE MATERIALIZED VIEW
COMMIT;
> COMMIT
CREATE VIEW solar_before AS
  SELECT p.extra ->> 'tilt' FROM solar s JOIN PREVIOUS(solar, s.ts, within => '1 hour') p USING (meter);
> CREATE VIEW
ALTER TABLE solar ADD COLUMN amps int;
> ALTER TABLE
ALTER TABLE solar ADD COLUMN tilt int;
> ERROR 2BP01: new records would no longer put that field in column "extra", which is read by view solar_before; drop the view, alter the table and create the view again, in one transaction

-- A plain view over records is optimized with the query that reads it.
CREATE VIEW recent AS SELECT * FROM c WHERE kw > 0;
> CREATE VIEW
CREATE VIEW hours AS SELECT * FROM cv;
> CREATE VIEW
CREATE VIEW aside AS SELECT * FROM c_aside;
> CREATE VIEW
ALTER TABLE c ADD COLUMN volts int;
> ALTER TABLE
ALTER MATERIALIZED VIEW cv RENAME TO counts;
> ALTER MATERIALIZED VIEW
EXPLAIN SELECT sum(kw) FROM recent WHERE k = 1;
> On the leaders of 1 of 2 partitions:
>   Scan c (k, kw)
>   Use summaries where a key's hour has one value of: kw
>   Filter: ((kw > 0) AND (k = 1))
>   Partial aggregate: count(kw), sum(kw)
> Merge aggregates: count(kw), sum(kw)
> Project: CASE WHEN (count(kw) > 0) THEN sum(kw) END
SELECT * FROM recent ORDER BY k LIMIT 1;
> 1 | 2025-12-31 22:00:00+00 | 7
SELECT k, kw, aside_reason, aside_raw FROM aside;
> 3 | 1 | late | NULL
SELECT * FROM hours ORDER BY 1;
> 2025-12-31 23:00:00+00 | 1 | final
> 2026-01-01 00:00:00+00 | 3 | provisional
SELECT window_start, count(*) FROM TUMBLE(recent, ts, '1 day') GROUP BY 1;
> 2025-12-31 00:00:00+00 | 4
CREATE MATERIALIZED VIEW m AS SELECT window_end FROM TUMBLE(recent, ts, '1 day') GROUP BY 1;
> ERROR 0A000: a materialized view that is not directly over HOP or TUMBLE of a stream table or materialized view is not supported
CREATE OR REPLACE VIEW hours AS SELECT * FROM hours;
> ERROR 42P16: view "hours" would read itself
CREATE VIEW news AS SELECT * FROM subscribe('counts');
> ERROR 0A000: subscribe() in a view is not supported
INSERT INTO recent VALUES (1);
> ERROR 42809: "recent" is not a stream table
DROP MATERIALIZED VIEW counts;
> ERROR 2BP01: cannot drop view counts because hours depends on it; use CASCADE
DROP MATERIALIZED VIEW counts CASCADE;
> DROP MATERIALIZED VIEW
SELECT * FROM hours;
> ERROR 42P01: relation "hours" does not exist

-- A plain view keeps its creator's time zone.
SET TIME ZONE 'Asia/Tokyo';
> SET
CREATE VIEW local_hour AS SELECT extract(hour FROM ts) FROM (VALUES (timestamptz '2025-01-01Z')) v (ts);
> CREATE VIEW
RESET TIME ZONE;
> RESET
TABLE local_hour;
> 9
