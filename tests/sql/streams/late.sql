-- Records behind the watermark. The clock starts at 2026-01-01 00:00 UTC.
CREATE TABLE t (id int, ts timestamptz, n int, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
CREATE MATERIALIZED VIEW hours AS SELECT window_end, sum(n) FROM TUMBLE(t, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW
INSERT INTO t VALUES (1, '2025-12-31 20:10Z', 1), (1, '2025-12-31 21:10Z', 2), (1, '2025-12-31 23:10Z', 4);
> INSERT 0 3
CALL seal('t', '2025-12-31 23:30Z');
> CALL

-- By default they are saved. Only a window that had closed is restated, also one that had no rows.
INSERT INTO t VALUES (2, '2025-12-31 20:20Z', 10), (2, '2025-12-31 22:20Z', 20), (2, '2025-12-31 23:20Z', 40);
> INSERT 0 3
SELECT * FROM hours ORDER BY 1;
> 2025-12-31 21:00:00+00 | 11 | restated
> 2025-12-31 22:00:00+00 | 2 | final
> 2025-12-31 23:00:00+00 | 20 | restated
> 2026-01-01 00:00:00+00 | 44 | provisional
INSERT INTO t VALUES (2, '2025-12-31 20:20Z', 10), (2, '2025-12-31 22:20Z', 21);
> ERROR 22000: 1 row was set aside (1 conflict); 1 saved. See t_aside
CALL seal('t', '2026-01-01 00:00Z');
> CALL
SELECT * FROM hours ORDER BY 1;
> 2025-12-31 21:00:00+00 | 11 | restated
> 2025-12-31 22:00:00+00 | 2 | final
> 2025-12-31 23:00:00+00 | 20 | restated
> 2026-01-01 00:00:00+00 | 44 | final

-- allowed_lateness counts from the watermark, and its edge is still in.
ALTER TABLE t SET (allowed_lateness = '1 hour');
> ALTER TABLE
INSERT INTO t VALUES (3, '2025-12-31 23:00Z', 100), (3, '2025-12-31 22:59:59.999999Z', 200);
> ERROR 22000: 1 row was set aside (1 late); 1 saved. See t_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before
INSERT INTO t VALUES (2, '2025-12-31 20:20Z', 10);
> INSERT 0 1
CALL restate('t', '2025-12-31 22:00Z', '2025-12-31 23:00Z');
> CALL
SELECT * FROM hours WHERE window_end > '2025-12-31 22:00Z' ORDER BY 1;
> 2025-12-31 23:00:00+00 | 220 | restated
> 2026-01-01 00:00:00+00 | 144 | restated

-- frozen_before holds against restate too, and whatever the watermark is.
ALTER TABLE t RESET (allowed_lateness), SET (frozen_before = '2025-12-31 22:00 Europe/Berlin');
> ALTER TABLE
INSERT INTO t VALUES (4, '2025-12-31 20:59Z', 1000), (4, '2025-12-31 21:00Z', 2000);
> ERROR 22000: 1 row was set aside (1 late); 1 saved. See t_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before
CALL restate('t', '2025-12-31 20:00Z', '2025-12-31 23:00Z');
> ERROR 22023: the period to restate begins before the table's frozen_before
ALTER TABLE t RESET (frozen_before);
> ALTER TABLE
CALL restate('t', '2025-12-31 20:00Z', '2025-12-31 23:00Z');
> CALL
SELECT * FROM hours WHERE window_end <= '2025-12-31 22:00Z' ORDER BY 1;
> 2025-12-31 21:00:00+00 | 1011 | restated
> 2025-12-31 22:00:00+00 | 2002 | restated
SELECT id, aside_reason FROM t_aside;
> 2 | conflict
CREATE TABLE settled (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 1, frozen_before = '2025-12-01Z');
> CREATE TABLE
SELECT table_name, allowed_lateness, frozen_before FROM millrace.tables ORDER BY 1;
> settled | NULL | 2025-12-01 00:00:00+00
> t | NULL | NULL
INSERT INTO settled VALUES ('2025-11-30Z'), ('2025-12-01Z');
> ERROR 22000: 1 row was set aside (1 late); 1 saved. See settled_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before

ALTER TABLE t SET (frozen_before = '2025-12-31 22:00');
> ERROR 22023: frozen_before needs an offset or a zone, as in '2027-01-01 00:00 Europe/Berlin'
ALTER TABLE t SET (frozen_before = 'yesterday or so');
> ERROR 0A000: the date/time value "yesterday" is not supported
ALTER TABLE t SET (allowed_lateness = '-1 hour');
> ERROR 22023: allowed_lateness must be between zero and 1000 years long
