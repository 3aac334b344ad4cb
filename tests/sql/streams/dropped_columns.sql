-- DROP COLUMN on stream tables and dimensions. What PostgreSQL has too is in ../standard.
CREATE TABLE r (meter int, gone text NOT NULL, ts timestamptz, version int NOT NULL, kw int, volts int, amps int, phase int, extra jsonb, PRIMARY KEY (meter, ts)) WITH (event_time = 'ts', version_column = 'version', open_column = 'extra', partitions = 2);
> CREATE TABLE
CREATE TABLE wiring (meter int, since timestamptz, gone int NOT NULL, feeder int, PRIMARY KEY (meter, since)) WITH (valid_from = 'since', colocate_with = 'r');
> CREATE TABLE
CREATE TABLE feeders (gone text, feeder int, since timestamptz, name text, PRIMARY KEY (feeder, since)) WITH (valid_from = 'since');
> CREATE TABLE
CREATE TABLE sites (id int PRIMARY KEY, name text);
> CREATE TABLE
CREATE TABLE lone (only_one int);
> CREATE TABLE
INSERT INTO wiring VALUES (1, '2025-01-01Z', 99, 7);
> INSERT 0 1
INSERT INTO feeders VALUES ('x', 7, '2025-01-01Z', 'north');
> INSERT 0 1
INSERT INTO r VALUES (1, 'a', '2026-01-01Z', 1, 5), (1, 'b', '2026-01-01 00:01Z', 1, 6);
> INSERT 0 2
UPDATE r SET kw = 4, version = 2 WHERE kw = 5;
> UPDATE 1
CREATE MATERIALIZED VIEW load AS SELECT window_start, name, sum(r.kw) AS kw, max(p.volts) AS volts FROM TUMBLE(r, ts, '1 hour') r JOIN AS_OF(wiring, r.ts) w USING (meter) JOIN AS_OF(feeders, r.ts) f USING (feeder) LEFT JOIN PREVIOUS(r, r.ts, within => '1 hour') p ON p.meter = r.meter GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW unused AS SELECT window_start, count(*) FROM TUMBLE(r, ts, '1 hour') WHERE CASE WHEN false THEN amps > 0 ELSE true END GROUP BY 1;
> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW phases AS SELECT window_start, max(phase) AS phase FROM TUMBLE(r, ts, '1 hour') GROUP BY 1;
> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS SELECT window_start, max(phase) FROM TUMBLE(phases, window_start, '1 day') GROUP BY 1;
> CREATE MATERIALIZED VIEW

-- What a table cannot do without.
ALTER TABLE r DROP COLUMN meter CASCADE;
> ERROR 2BP01: cannot drop column meter of table r because it is in its primary key
ALTER TABLE r DROP COLUMN ts CASCADE;
> ERROR 2BP01: cannot drop column ts of table r because it is its event_time
ALTER TABLE r DROP COLUMN version CASCADE;
> ERROR 2BP01: cannot drop column version of table r because it is its version_column
ALTER TABLE r DROP COLUMN extra CASCADE;
> ERROR 2BP01: cannot drop column extra of table r because it is its open_column; RESET (open_column) first, in a statement of its own
ALTER TABLE wiring DROP COLUMN since;
> ERROR 2BP01: cannot drop column since of table wiring because it is its valid_from
ALTER TABLE sites DROP COLUMN id CASCADE;
> ERROR 2BP01: cannot drop column id of table sites because it is in its primary key
ALTER TABLE lone DROP COLUMN only_one;
> ERROR 0A000: dropping a table's last column is not supported

-- What views and policies need.
ALTER TABLE r DROP COLUMN kw;
> ERROR 2BP01: cannot drop column kw of table r because view load depends on it; use CASCADE
ALTER TABLE r DROP COLUMN volts;
> ERROR 2BP01: cannot drop column volts of table r because view load depends on it; use CASCADE
ALTER TABLE wiring DROP COLUMN feeder;
> ERROR 2BP01: cannot drop column feeder of table wiring because view load depends on it; use CASCADE
ALTER TABLE feeders DROP COLUMN name;
> ERROR 2BP01: cannot drop column name of table feeders because view load depends on it; use CASCADE
ALTER TABLE r DROP COLUMN amps;
> ERROR 2BP01: cannot drop column amps of table r because view unused depends on it; use CASCADE
ALTER TABLE r DROP COLUMN phase CASCADE;
> ERROR 2BP01: cannot drop column phase of table r because roll-up days depends on it; CASCADE does not drop a roll-up, since that would delete its saved windows
CREATE VIEW trail AS SELECT gone FROM r_aside;
> CREATE VIEW
ALTER TABLE r DROP COLUMN gone;
> ERROR 2BP01: cannot drop column gone of table r because view trail depends on it; use CASCADE
CREATE POLICY shown ON r USING (gone = 'a');
> CREATE POLICY
CREATE POLICY hidden ON r AS RESTRICTIVE USING (gone <> 'b');
> CREATE POLICY
ALTER TABLE r DROP COLUMN gone CASCADE;
> ERROR 2BP01: cannot drop column gone of table r because restrictive policy hidden depends on it; CASCADE does not drop such a policy, since that would show the rows that it hides
ALTER POLICY hidden ON r USING (kw > 0);
> ALTER POLICY
ALTER TABLE r DROP COLUMN gone;
> ERROR 2BP01: cannot drop column gone of table r because policy shown depends on it; use CASCADE
ALTER TABLE r RESET (open_column);
> ALTER TABLE
ALTER TABLE r DROP COLUMN gone CASCADE, DROP COLUMN amps CASCADE, DROP COLUMN extra;
> ALTER TABLE
> WARNING: drop cascades to policy shown
ALTER TABLE r DROP COLUMN IF EXISTS gone;
> ALTER TABLE
> WARNING: column "gone" of relation "r" does not exist, skipping
ALTER TABLE wiring DROP COLUMN gone;
> ALTER TABLE
ALTER TABLE feeders DROP COLUMN gone;
> ALTER TABLE
TABLE unused;
> ERROR 42P01: relation "unused" does not exist
DROP POLICY shown ON r;
> ERROR 42704: policy "shown" for table "r" does not exist

-- A record that is sent again is the same without its dropped values.
INSERT INTO r VALUES (1, '2026-01-01Z', 2, 4), (1, '2026-01-01 00:01Z', 1, 6), (1, '2026-01-01 00:02Z', 1, 1);
> INSERT 0 3
INSERT INTO wiring VALUES (1, '2025-01-01Z', 7);
> INSERT 0 1
INSERT INTO feeders VALUES (7, '2025-01-01Z', 'north');
> INSERT 0 1
SELECT a, c, d, reason FROM r_aside AS a (a, b, c, d, e, f, reason);
> 1 | 1 | 5 | replaced
INSERT INTO r VALUES (1, '2026-01-01 00:01Z', 1, 60);
> ERROR 22000: 1 row was set aside (1 conflict); 0 saved. See r_aside

-- Views, old and new.
SELECT name, kw FROM load;
> north | 11
CREATE MATERIALIZED VIEW records AS SELECT * FROM r WHERE kw = 6;
> CREATE MATERIALIZED VIEW
TABLE records;
> 1 | 2026-01-01 00:01:00+00 | 1 | 6 | NULL | NULL | provisional
SELECT * FROM TUMBLE(r, ts, '1 day') t JOIN AS_OF(wiring, ts) w USING (meter) WHERE kw = 6;
> 1 | 2026-01-01 00:01:00+00 | 1 | 6 | NULL | NULL | 2026-01-01 00:00:00+00 | 2026-01-02 00:00:00+00 | 2025-01-01 00:00:00+00 | 7
SELECT p.* FROM r JOIN PREVIOUS(r, r.ts, within => '1 hour') p USING (meter) WHERE r.kw = 6;
> 1 | 2026-01-01 00:00:00+00 | 2 | 4 | NULL | NULL
DELETE FROM r WHERE kw = 6;
> DELETE 1
SELECT name, kw FROM load;
> north | 5

-- A write would save the drop at once.
BEGIN;
> BEGIN
ALTER TABLE feeders DROP COLUMN name CASCADE;
> ALTER TABLE
INSERT INTO feeders VALUES (8, '2025-01-01Z');
> ERROR 0A000: a write to "feeders" is saved at once, and so is the table, but ROLLBACK must be able to undo its DROP COLUMN; COMMIT that first
ROLLBACK;
> ROLLBACK
SELECT name FROM feeders;
> north
BEGIN;
> BEGIN
CREATE TABLE fresh (gone int, ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 1);
> CREATE TABLE
ALTER TABLE fresh DROP COLUMN gone;
> ALTER TABLE
INSERT INTO fresh VALUES ('2026-01-01Z');
> INSERT 0 1
COMMIT;
> COMMIT
TABLE fresh;
> 2026-01-01 00:00:00+00
