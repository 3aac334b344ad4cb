-- DROP COLUMN, as PostgreSQL does it.
CREATE TABLE sites (id int PRIMARY KEY, code varchar(2) NOT NULL DEFAULT 'ab', name text, size int NOT NULL);
> CREATE TABLE
CREATE TABLE r (note text NOT NULL, meter int, ts timestamptz, volts int DEFAULT 230, kw int, PRIMARY KEY (meter, ts)) WITH (event_time = 'ts');
> CREATE TABLE
INSERT INTO sites VALUES (1, 'no', 'north', 5);
> INSERT 0 1
INSERT INTO r VALUES ('first', 1, '2026-01-01Z', 229, 7);
> INSERT 0 1
CREATE VIEW aliased AS SELECT b, e FROM r AS x (a, b, c, d, e);
> CREATE VIEW

ALTER TABLE sites DROP COLUMN code, DROP size RESTRICT;
> ALTER TABLE
ALTER TABLE r DROP COLUMN volts, DROP COLUMN IF EXISTS note;
> ALTER TABLE
ALTER TABLE r DROP COLUMN volts;
> ERROR 42703: column "volts" of relation "r" does not exist

-- No statement sees the column, and its rules have gone with it.
SELECT volts FROM r;
> ERROR 42703: column "volts" does not exist
INSERT INTO r (meter, ts, volts) VALUES (2, '2026-01-01Z', 1);
> ERROR 42703: column "volts" does not exist
UPDATE sites SET code = 'x';
> ERROR 42703: column "code" does not exist
INSERT INTO r VALUES (2, '2026-01-01Z', 8);
> INSERT 0 1
INSERT INTO r VALUES (3, '2026-01-01Z', 8, 9);
> ERROR 42601: INSERT has more expressions than target columns
INSERT INTO sites VALUES (2, 'south') RETURNING *;
> 2 | south
INSERT INTO r VALUES (2, '2026-01-01Z', 2) ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + excluded.kw;
> INSERT 0 1
UPDATE r SET kw = kw + 1 WHERE meter = 1;
> UPDATE 1
SELECT * FROM r JOIN sites ON id = meter ORDER BY 1;
> 1 | 2026-01-01 00:00:00+00 | 8 | 1 | north
> 2 | 2026-01-01 00:00:00+00 | 10 | 2 | south
SELECT * FROM r NATURAL JOIN r other ORDER BY 1;
> 1 | 2026-01-01 00:00:00+00 | 8
> 2 | 2026-01-01 00:00:00+00 | 10
SELECT a, c FROM r AS x (a, b, c) ORDER BY 1;
> 1 | 8
> 2 | 10
SELECT * FROM r AS x (a, b, c, d);
> ERROR 42P10: 4 column names are given for 3 columns
SELECT * FROM aliased ORDER BY 1;
> 1 | 8
> 2 | 10
CREATE TABLE copied AS TABLE sites;
> SELECT 2

-- A new column of the same name starts empty, and comes last.
CREATE VIEW everything AS SELECT * FROM r;
> CREATE VIEW
ALTER TABLE r ADD COLUMN volts text;
> ALTER TABLE
ALTER TABLE sites DROP COLUMN name, ADD COLUMN name int DEFAULT 3;
> ALTER TABLE
INSERT INTO r VALUES (3, '2026-01-01Z', 1, 'high');
> INSERT 0 1
SELECT meter, volts FROM r ORDER BY 1;
> 1 | NULL
> 2 | NULL
> 3 | high
SELECT * FROM sites ORDER BY 1;
> 1 | 3
> 2 | 3
ALTER TABLE r ADD COLUMN volts int, DROP COLUMN volts;
> ALTER TABLE
SELECT count(volts) FROM r;
> 0
SELECT * FROM everything WHERE meter = 3;
> 3 | 2026-01-01 00:00:00+00 | 1

-- A view depends on each column that it names, even to no effect.
CREATE TABLE t (id int, a int, b int, c int, d int, e int, free int);
> CREATE TABLE
CREATE TABLE u (id int, b int, free int);
> CREATE TABLE
CREATE VIEW unused AS SELECT id FROM (SELECT id, a FROM t) s;
> CREATE VIEW
CREATE VIEW inner_one AS SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE b = 1);
> CREATE VIEW
CREATE VIEW natural_one AS SELECT id FROM t NATURAL JOIN (SELECT 1 AS c) s;
> CREATE VIEW
CREATE VIEW ordered AS SELECT t.id, u.free, e AS d FROM t, u ORDER BY d;
> CREATE VIEW
CREATE VIEW above AS SELECT * FROM unused;
> CREATE VIEW
ALTER TABLE t DROP COLUMN a;
> ERROR 2BP01: cannot drop column a of table t because view unused depends on it; use CASCADE
ALTER TABLE t DROP COLUMN b;
> ERROR 2BP01: cannot drop column b of table t because view inner_one depends on it; use CASCADE
ALTER TABLE t DROP COLUMN c;
> ERROR 2BP01: cannot drop column c of table t because view natural_one depends on it; use CASCADE
ALTER TABLE r DROP COLUMN kw;
> ERROR 2BP01: cannot drop column kw of table r because views aliased, everything depend on it; use CASCADE
ALTER TABLE t DROP COLUMN d, DROP COLUMN free;
> ALTER TABLE
BEGIN;
> BEGIN
ALTER TABLE t DROP COLUMN a CASCADE, DROP COLUMN b CASCADE;
> ALTER TABLE
INSERT INTO t VALUES (1, 2, 3);
> INSERT 0 1
TABLE t;
> 1 | 2 | 3
SELECT count(*) FROM natural_one, ordered;
> 0
TABLE above;
> ERROR 42P01: relation "above" does not exist
ROLLBACK;
> ROLLBACK
SELECT count(a) FROM t, above;
> 0
