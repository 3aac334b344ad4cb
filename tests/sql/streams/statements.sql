-- What UPDATE, DELETE and ON CONFLICT refuse on a stream table, and the trail that they leave.
CREATE TABLE r (id int, ts timestamptz, kw int, v int NOT NULL, PRIMARY KEY (id, ts))
  WITH (event_time = 'ts', partitions = 2, version_column = 'v');
> CREATE TABLE
CREATE MATERIALIZED VIEW hourly AS SELECT window_end, sum(kw), max(kw) FROM TUMBLE(r, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 5, 1), (2, '2025-12-31 10:00Z', 1, 1), (1, '2025-12-31 11:00Z', 7, 3);
> INSERT 0 3
CALL seal('r', '2025-12-31 12:00Z');
> CALL
UPDATE r SET id = 3;
> ERROR 0A000: column "id" is part of a stream table's key, and cannot be updated; delete the record and insert another
UPDATE r SET ts = ts + '1 second', v = v + 1;
> ERROR 0A000: column "ts" is part of a stream table's key, and cannot be updated; delete the record and insert another
UPDATE r SET kw = 0, v = 2;
> ERROR 23514: an update of "r" must raise its version column, "v"
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 3, 1) ON CONFLICT (id, ts) DO UPDATE SET kw = excluded.kw;
> ERROR 23514: an update of "r" must raise its version column, "v"
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 3, 9) ON CONFLICT DO NOTHING;
> INSERT 0 0
UPDATE r SET kw = 3, v = v + 1 WHERE kw = 5;
> UPDATE 1
SELECT * FROM hourly WHERE window_end <= '2025-12-31 12:00Z' ORDER BY 1;
> 2025-12-31 11:00:00+00 | 4 | 3 | restated
> 2025-12-31 12:00:00+00 | 7 | 7 | final
ALTER TABLE r SET (frozen_before = '2025-12-31 10:30Z');
> ALTER TABLE
DELETE FROM r;
> ERROR 55000: records of "r" cannot be changed in time that frozen_before, allowed_lateness or retention has closed; leave them out by a condition on "ts"
UPDATE r SET v = v + 1;
> ERROR 55000: records of "r" cannot be changed in time that frozen_before, allowed_lateness or retention has closed; leave them out by a condition on "ts"
INSERT INTO r VALUES (2, '2025-12-31 10:00Z', 1, 1) ON CONFLICT (id, ts) DO UPDATE SET (kw, v) = (excluded.kw, excluded.v);
> INSERT 0 1
ALTER TABLE r SET (allowed_lateness = '30 minutes');
> ALTER TABLE
DELETE FROM r WHERE ts = '2025-12-31 11:00Z';
> ERROR 55000: records of "r" cannot be changed in time that frozen_before, allowed_lateness or retention has closed; leave them out by a condition on "ts"
ALTER TABLE r SET (allowed_lateness = '1 hour');
> ALTER TABLE
BEGIN;
> BEGIN
DELETE FROM r WHERE ts = '2025-12-31 11:00Z';
> DELETE 1
ROLLBACK;
> ERROR 0A000: ROLLBACK cannot undo writes to a stream table: each was saved when its statement returned
SELECT * FROM hourly WHERE window_end <= '2025-12-31 12:00Z' ORDER BY 1;
> 2025-12-31 11:00:00+00 | 4 | 3 | restated
SELECT aside_reason, id, kw, v FROM r_aside ORDER BY 1;
> deleted | 1 | 7 | 3
> replaced | 1 | 5 | 1
DELETE FROM r_aside;
> ERROR 42809: "r_aside" is not a stream table
DELETE FROM hourly;
> ERROR 42809: "hourly" is not a stream table
DELETE FROM r RETURNING id;
> ERROR 0A000: RETURNING is not supported
