-- CREATE TABLE AS, RENAME, DEFAULT and varchar(n).
\ir fixture.sql

CREATE TABLE totals AS SELECT site, sum(kw) AS kw, count(*), 'x' AS mark FROM r GROUP BY site;
> SELECT 4
SELECT * FROM totals ORDER BY site;
> 10 | 11.000 | 4 | x
> 20 | -1.250 | 1 | x
> 40 | 2.500 | 1 | x
> NULL | 4.000 | 1 | x
CREATE TABLE totals AS SELECT 1;
> ERROR 42P07: relation "totals" already exists
SET client_min_messages = error;
> SET
CREATE TABLE IF NOT EXISTS totals AS SELECT 1;
> CREATE TABLE AS
CREATE TABLE bad AS SELECT 1 AS a, 2 AS a;
> ERROR 42701: column "a" specified more than once
CREATE TABLE bad (a, b) AS SELECT 1;
> ERROR 42601: too many column names were specified
CREATE TABLE bad AS SELECT 1 / (id - 4) FROM r;
> ERROR 22012: division by zero
SELECT * FROM bad;
> ERROR 42P01: relation "bad" does not exist
CREATE TABLE listed (n) AS VALUES (1, 'a'), (2, NULL);
> SELECT 2
SELECT n, column2 FROM listed ORDER BY n;
> 1 | a
> 2 | NULL
-- Only a copied or cast column has a precision or a length.
CREATE TABLE shapes AS SELECT kw, kw * 2 AS twice, kw::numeric(5,1) AS short, note::varchar(2) FROM sites JOIN r USING (site) WITH NO DATA;
> CREATE TABLE AS
CREATE TABLE copied AS SELECT * FROM shapes;
> SELECT 0
INSERT INTO copied VALUES (1.23456, 1.23456, 1.23456, 'ab');
> INSERT 0 1
INSERT INTO copied (note) VALUES ('abc');
> ERROR 22001: value too long for type character varying(2)
SELECT * FROM copied;
> 1.235 | 1.23456 | 1.2 | ab
BEGIN;
> BEGIN
CREATE TABLE undone AS TABLE sites;
> SELECT 3
INSERT INTO undone VALUES (10, 'has no key');
> INSERT 0 1
SELECT count(*) FROM undone;
> 4
ROLLBACK;
> ROLLBACK
SELECT * FROM undone;
> ERROR 42P01: relation "undone" does not exist

-- Views follow what is renamed.
CREATE VIEW named AS SELECT sites.name, site FROM sites WHERE site < 30;
> CREATE VIEW
ALTER TABLE sites RENAME TO places;
> ALTER TABLE
SELECT * FROM sites;
> ERROR 42P01: relation "sites" does not exist
ALTER TABLE places RENAME name TO title;
> ALTER TABLE
ALTER TABLE places RENAME COLUMN site TO name;
> ALTER TABLE
SELECT name, site FROM named ORDER BY site;
> north | 10
> south | 20
SELECT name, title FROM places ORDER BY name;
> 10 | north
> 20 | south
> 30 | east
ALTER TABLE places RENAME title TO name;
> ERROR 42701: column "name" already exists
ALTER TABLE places RENAME nothing TO something;
> ERROR 42703: column "nothing" does not exist
ALTER TABLE places RENAME TO totals;
> ERROR 42P07: relation "totals" already exists
ALTER TABLE sites RENAME TO other;
> ERROR 42P01: relation "sites" does not exist
ALTER TABLE IF EXISTS sites RENAME TO other;
> ALTER TABLE
BEGIN;
> BEGIN
INSERT INTO places VALUES (1, 'before');
> INSERT 0 1
ALTER TABLE places RENAME TO former;
> ALTER TABLE
CREATE TABLE places AS SELECT 7 AS seven;
> SELECT 1
ALTER TABLE former RENAME title TO label;
> ALTER TABLE
CREATE VIEW labels AS SELECT label FROM former;
> CREATE VIEW
INSERT INTO former VALUES (2, 'after');
> INSERT 0 1
COMMIT;
> COMMIT
SELECT * FROM named ORDER BY site;
> before | 1
> after | 2
> north | 10
> south | 20
SELECT * FROM labels ORDER BY 1;
> after
> before
> east
> north
> south
SELECT * FROM places;
> 7

CREATE TABLE d (id int DEFAULT -1 PRIMARY KEY, note text NOT NULL DEFAULT 'a,b);' || repeat('c', 2), kw numeric(5,1) DEFAULT 1 -- or, so)
  + 0.26, at timestamptz DEFAULT now(), day date DEFAULT '2025-01-02', nothing int DEFAULT NULL);
> CREATE TABLE
INSERT INTO d DEFAULT VALUES;
> INSERT 0 1
INSERT INTO d DEFAULT VALUES;
> ERROR 23505: duplicate key value violates the primary key of "d"
INSERT INTO d DEFAULT VALUES ON CONFLICT (id) DO UPDATE SET kw = excluded.kw * 2;
> INSERT 0 1
INSERT INTO d VALUES (1);
> INSERT 0 1
INSERT INTO d (kw, id) VALUES (DEFAULT, 2), (NULL, 3), (9, 4);
> INSERT 0 3
INSERT INTO d (id, note) SELECT 5, 'five';
> INSERT 0 1
INSERT INTO d (id, note) VALUES (6, NULL);
> ERROR 23502: null value in column "note" of relation "d" violates not-null constraint
SELECT id, note, kw, at > '2020-01-01' AND at <= now(), day, nothing FROM d ORDER BY id;
> -1 | a,b);cc | 2.6 | t | 2025-01-02 | NULL
> 1 | a,b);cc | 1.3 | t | 2025-01-02 | NULL
> 2 | a,b);cc | 1.3 | t | 2025-01-02 | NULL
> 3 | a,b);cc | NULL | t | 2025-01-02 | NULL
> 4 | a,b);cc | 9.0 | t | 2025-01-02 | NULL
> 5 | five | 1.3 | t | 2025-01-02 | NULL
UPDATE d SET kw = DEFAULT WHERE id = 3;
> UPDATE 1
INSERT INTO d (id) VALUES (5) ON CONFLICT (id) DO UPDATE SET note = DEFAULT;
> INSERT 0 1
ALTER TABLE d ADD COLUMN phases int NOT NULL DEFAULT 3, ADD COLUMN code varchar(2) DEFAULT 'ok';
> ALTER TABLE
INSERT INTO d (id) VALUES (7);
> INSERT 0 1
SELECT id, note, kw, phases, code FROM d ORDER BY id;
> -1 | a,b);cc | 2.6 | 3 | ok
> 1 | a,b);cc | 1.3 | 3 | ok
> 2 | a,b);cc | 1.3 | 3 | ok
> 3 | a,b);cc | 1.3 | 3 | ok
> 4 | a,b);cc | 9.0 | 3 | ok
> 5 | a,b);cc | 1.3 | 3 | ok
> 7 | a,b);cc | 1.3 | 3 | ok
BEGIN;
> BEGIN
INSERT INTO d (id) VALUES (8);
> INSERT 0 1
SELECT id FROM d WHERE at = now();
> 8
COMMIT;
> COMMIT
ALTER TABLE d ADD COLUMN long varchar(2) DEFAULT 'long';
> ERROR 22001: value too long for type character varying(2)
CREATE TABLE bad (a int DEFAULT 'x');
> ERROR 22P02: invalid input syntax for type integer: "x"
CREATE TABLE bad (a int DEFAULT true);
> ERROR 42804: a value of type integer is needed, but the expression is of type boolean
CREATE TABLE bad (a int DEFAULT 1 DEFAULT 2);
> ERROR 42601: multiple default values specified for column "a"
CREATE TABLE bad (a int, b int DEFAULT a);
> ERROR 0A000: a column in a DEFAULT is not supported
CREATE TABLE bad (a int DEFAULT (SELECT 1));
> ERROR 0A000: a subquery in a DEFAULT is not supported
CREATE TABLE bad (a int DEFAULT count(*));
> ERROR 42803: aggregate functions are not allowed in DEFAULT expressions
-- A literal is read in its creator's zone.
SET TimeZone = 'Asia/Tokyo';
> SET
CREATE TABLE zoned (at timestamptz DEFAULT '2025-01-01');
> CREATE TABLE
SET TimeZone = 'UTC';
> SET
INSERT INTO zoned VALUES (DEFAULT);
> INSERT 0 1
SELECT * FROM zoned;
> 2024-12-31 15:00:00+00

CREATE TABLE codes (code varchar(3) PRIMARY KEY, n int);
> CREATE TABLE
INSERT INTO codes VALUES ('ééé', 1), ('ab    ', 2), ('', 3);
> INSERT 0 3
INSERT INTO codes VALUES ('abcd', 4);
> ERROR 22001: value too long for type character varying(3)
INSERT INTO codes VALUES ('ééé ', 4);
> ERROR 23505: duplicate key value violates the primary key of "codes"
INSERT INTO codes VALUES ('ééé ', 5) ON CONFLICT (code) DO UPDATE SET n = excluded.n;
> INSERT 0 1
INSERT INTO codes VALUES ('', 6) ON CONFLICT (code) DO UPDATE SET code = 'long';
> ERROR 22001: value too long for type character varying(3)
UPDATE codes SET code = code || 'x';
> ERROR 22001: value too long for type character varying(3)
SELECT code || '.', n FROM codes ORDER BY n;
> ab . | 2
> . | 3
> ééé. | 5
SELECT 'ééééé'::varchar(2), 12345::varchar(3), CAST(NULL AS character varying(1)), true::varchar(2);
> éé | 123 | NULL | tr
CREATE TABLE bad (a varchar(0));
> ERROR 22023: length for type varchar must be between 1 and 10485760

INSERT INTO codes VALUES ('z    ', 7), ('y', 8) RETURNING codes.code || '.', *, n * 2 AS twice;
> z  . | z   | 7 | 14
> y. | y | 8 | 16
INSERT INTO d AS x (id) VALUES (20) RETURNING x.kw, note, 'literal';
> 1.3 | a,b);cc | literal
INSERT INTO codes SELECT * FROM codes WHERE false RETURNING codes.*;
> INSERT 0 0
INSERT INTO codes VALUES ('x', 0) RETURNING 1 / n;
> ERROR 22012: division by zero
INSERT INTO codes VALUES ('y', 0) RETURNING n;
> ERROR 23505: duplicate key value violates the primary key of "codes"
INSERT INTO codes VALUES ('x', 0) RETURNING count(*);
> ERROR 42803: aggregate functions are not allowed in RETURNING
INSERT INTO codes VALUES ('x', 0) RETURNING other.*;
> ERROR 42P01: relation "other" does not exist
SELECT count(*) FROM codes;
> 5

-- A precision or length passes through subqueries and views, unless a cast takes it away.
CREATE TABLE sized (n numeric(4,1), s varchar(2));
> CREATE TABLE
CREATE VIEW resized AS SELECT *, n::numeric AS free, s::text AS long, n::numeric(5,2) AS finer, s::varchar(3) AS longer FROM sized;
> CREATE VIEW
CREATE TABLE copied AS WITH w AS (SELECT * FROM (TABLE resized) q) SELECT w.* FROM w;
> ERROR 42P07: relation "copied" already exists
INSERT INTO copied VALUES (1.234, 'a   ', 1.234, 'abcd', 1.234, 'a   ') RETURNING n, length(s), free, long, finer, length(longer);
> ERROR 42601: INSERT has more expressions than target columns
