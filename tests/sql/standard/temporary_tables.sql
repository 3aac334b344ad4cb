-- Temporary tables, as PostgreSQL has them.
CREATE TABLE sites (id int PRIMARY KEY, name text);
> CREATE TABLE
INSERT INTO sites VALUES (1, 'shared');
> INSERT 0 1
CREATE VIEW names AS SELECT name FROM sites;
> CREATE VIEW
CREATE TABLE r (site int, ts timestamptz, kw int, PRIMARY KEY (site, ts)) WITH (event_time = 'ts');
> CREATE TABLE

-- One hides a table of the same name, but not from a view.
CREATE TEMP TABLE sites (id int PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'none');
> CREATE TABLE
CREATE TEMP TABLE sites (id int);
> ERROR 42P07: relation "pg_temp.sites" already exists
INSERT INTO sites VALUES (1, 'own'), (2, DEFAULT);
> INSERT 0 2
INSERT INTO sites VALUES (1, 'again');
> ERROR 23505: duplicate key value violates the primary key of "pg_temp.sites"
INSERT INTO sites VALUES (2, 'x'), (3, 'three') ON CONFLICT (id) DO UPDATE SET name = sites.name || excluded.name;
> INSERT 0 2
UPDATE sites SET name = upper(name) WHERE id = 1;
> UPDATE 1
DELETE FROM pg_temp.sites WHERE id = 3;
> DELETE 1
SELECT * FROM sites ORDER BY 1;
> 1 | OWN
> 2 | nonex
SELECT a.name, b.name FROM public.sites a, names b;
> shared | shared
SET search_path = public, pg_temp;
> SET
SELECT name FROM sites;
> shared
SET search_path = pg_temp, public;
> SET
CREATE TABLE by_path (n int);
> CREATE TABLE
RESET search_path;
> RESET
DROP TABLE pg_temp.by_path;
> DROP TABLE
CREATE TEMP TABLE public.wrong (n int);
> ERROR 42P16: cannot create temporary relation in non-temporary schema
CREATE TABLE wrong (n int) ON COMMIT DROP;
> ERROR 42P16: ON COMMIT can only be used on temporary tables

-- With stream tables and reference tables.
INSERT INTO r SELECT id, '2026-01-01Z', 10 * id FROM sites;
> INSERT 0 2
CREATE TEMPORARY TABLE totals AS SELECT name, sum(kw) AS kw FROM r JOIN sites ON id = site GROUP BY 1;
> SELECT 2
UPDATE r SET kw = 0 FROM sites WHERE id = site AND name = 'OWN';
> UPDATE 1
DELETE FROM r WHERE site IN (SELECT id FROM sites WHERE name = 'nonex');
> DELETE 1
SELECT site, kw FROM r;
> 1 | 0
CREATE TABLE kept AS TABLE totals;
> SELECT 2
INSERT INTO kept TABLE totals;
> INSERT 0 2
ALTER TABLE totals ADD COLUMN note text DEFAULT 'a', DROP COLUMN name;
> ALTER TABLE
ALTER TABLE totals RENAME TO sums;
> ALTER TABLE
ALTER TABLE sums RENAME kw TO load;
> ALTER TABLE
COMMENT ON TABLE sums IS 'Mine';
> COMMENT
SELECT load, note FROM sums ORDER BY 1;
> 10 | a
> 20 | a
ALTER TABLE sums SET SCHEMA public;
> ERROR 0A000: moving a temporary table to another schema is not supported
ALTER TABLE kept SET SCHEMA pg_temp;
> ERROR 0A000: a view in pg_temp, or moving a table there, is not supported
CREATE MATERIALIZED VIEW v AS SELECT name FROM sites;
> ERROR 0A000: a materialized view that is not directly over a stream table or materialized view is not supported

-- Transactions undo their changes with all others.
BEGIN;
> BEGIN
TRUNCATE sums, kept;
> TRUNCATE TABLE
SAVEPOINT emptied;
> SAVEPOINT
DROP TABLE sums, kept;
> DROP TABLE
CREATE TEMP TABLE passing (n int);
> CREATE TABLE
SELECT 1 / 0;
> ERROR 22012: division by zero
ROLLBACK TO emptied;
> ROLLBACK
SELECT (SELECT count(*) FROM sums), (SELECT count(*) FROM kept);
> 0 | 0
ROLLBACK;
> ROLLBACK
SELECT (SELECT count(*) FROM sums), (SELECT count(*) FROM kept);
> 2 | 4
TABLE passing;
> ERROR 42P01: relation "passing" does not exist
BEGIN;
> BEGIN
CREATE TEMP TABLE passing ON COMMIT DROP AS SELECT 1 AS n;
> SELECT 1
CREATE TEMP TABLE emptied (n int) ON COMMIT DELETE ROWS;
> CREATE TABLE
INSERT INTO emptied TABLE passing RETURNING n;
> 1
COMMIT;
> COMMIT
TABLE passing;
> ERROR 42P01: relation "passing" does not exist
INSERT INTO emptied VALUES (2);
> INSERT 0 1
SELECT count(*) FROM emptied;
> 0
BEGIN;
> BEGIN
DISCARD TEMP;
> DISCARD TEMP
ROLLBACK;
> ROLLBACK
SELECT count(*) FROM sums;
> 2
DISCARD TEMP;
> DISCARD TEMP
SELECT name FROM sites;
> shared
