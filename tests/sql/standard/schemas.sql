-- Schemas, and the search path.

CREATE SCHEMA grid;
> CREATE SCHEMA
CREATE SCHEMA grid;
> ERROR 42P06: schema "grid" already exists
CREATE SCHEMA pg_mine;
> ERROR 42939: unacceptable schema name "pg_mine": the prefix "pg_" is reserved
CREATE SCHEMA information_schema;
> ERROR 42P06: schema "information_schema" already exists
CREATE SCHEMA "Other.Side";
> CREATE SCHEMA
CREATE TABLE t (id int PRIMARY KEY, home text DEFAULT 'public');
> CREATE TABLE
CREATE TABLE grid.t (id int PRIMARY KEY, home text DEFAULT 'grid');
> CREATE TABLE
CREATE TABLE "grid.t" (id int, home text DEFAULT 'dotted');
> CREATE TABLE
CREATE TABLE "Other.Side"."""t""" (id int, home text DEFAULT 'quoted');
> CREATE TABLE
CREATE TABLE nowhere.t (id int);
> ERROR 3F000: schema "nowhere" does not exist
INSERT INTO t VALUES (1);
> INSERT 0 1
INSERT INTO grid.t VALUES (1) RETURNING grid.t.home;
> grid
INSERT INTO "grid.t" VALUES (1);
> INSERT 0 1
INSERT INTO "Other.Side"."""t""" VALUES (1);
> INSERT 0 1
SELECT public.t.home, grid.t.home, "grid.t".home, """t""".home FROM t, grid.t, "grid.t", "Other.Side"."""t""";
> public | grid | dotted | quoted
SELECT t.home FROM t, grid.t;
> ERROR 42P09: table reference "t" is ambiguous
SELECT grid.t.* FROM t JOIN grid.t ON public.t.id = grid.t.id;
> 1 | grid
SELECT (SELECT grid.t.home FROM t) FROM grid.t;
> grid
SELECT grid.t.home FROM t;
> ERROR 42P01: missing FROM-clause entry for table "grid.t"
SELECT grid.t.home FROM grid.t AS t;
> ERROR 42P01: missing FROM-clause entry for table "grid.t"
SELECT 1 FROM grid.t, grid.t;
> ERROR 42712: table name "t" specified more than once
SELECT 1 FROM grid.t, "grid.t" AS t;
> ERROR 42712: table name "t" specified more than once
SELECT public.t.home FROM t, grid.t GROUP BY grid.t.id;
> ERROR 42803: column "t.home" must appear in the GROUP BY clause or be used in an aggregate function
SELECT * FROM nowhere.t;
> ERROR 42P01: relation "nowhere.t" does not exist
INSERT INTO nowhere.t VALUES (1);
> ERROR 42P01: relation "nowhere.t" does not exist
TRUNCATE nowhere.t;
> ERROR 3F000: schema "nowhere" does not exist
DROP TABLE nowhere.t;
> ERROR 3F000: schema "nowhere" does not exist
ALTER TABLE nowhere.t ADD COLUMN more int;
> ERROR 3F000: schema "nowhere" does not exist

-- The first schema that has the name wins, and the first that exists gets what is new.
SET search_path = nowhere, grid, "Other.Side", public;
> SET
SHOW search_path;
> nowhere, grid, "Other.Side", public
SELECT current_schema, current_schemas(true), 'grid' = ANY(current_schemas(false));
> grid | {pg_catalog,grid,Other.Side,public} | t
INSERT INTO t VALUES (2), (1) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET home = grid.t.home || '!';
> INSERT 0 2
UPDATE t SET home = DEFAULT WHERE grid.t.id = 1;
> UPDATE 1
DELETE FROM t WHERE id = (SELECT public.t.id + grid.t.id - 1 FROM public.t) AND id > 1;
> DELETE 1
SELECT * FROM t;
> 1 | grid
CREATE VIEW both_sides AS SELECT t.home AS near, (SELECT public.t.home FROM public.t) AS far FROM t;
> CREATE VIEW
CREATE TABLE copied AS SELECT * FROM """t""";
> SELECT 1
SET search_path = '';
> SET
SELECT current_schema, current_schemas(true);
> NULL | {pg_catalog}
SELECT * FROM t;
> ERROR 42P01: relation "t" does not exist
DROP TABLE t;
> ERROR 42P01: relation "t" does not exist
CREATE TABLE homeless (id int);
> ERROR 3F000: no schema has been selected to create in
-- A long name is cut in the path as it is in SQL, between two characters.
CREATE SCHEMA aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaü;
> CREATE SCHEMA
SET search_path = 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaü', public;
> SET
SELECT length(current_schema);
> 62
DROP SCHEMA aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa;
> DROP SCHEMA
SET search_path = 'grid, public';
> SET
SELECT current_schemas(false);
> {}
SELECT set_config('search_path', 'GRID , public', false);
> GRID , public
SELECT current_schemas(false);
> {grid,public}
SELECT set_config('search_path', 'grid,', false);
> ERROR 22023: invalid or unsupported value for parameter "search_path": "grid,"
RESET search_path;
> RESET
PREPARE first_home AS SELECT home FROM t;
> PREPARE
EXECUTE first_home;
> public
BEGIN;
> BEGIN
SET LOCAL search_path = grid;
> SET
EXECUTE first_home;
> grid
COMMIT;
> COMMIT
EXECUTE first_home;
> public

-- A view keeps its meaning, whatever becomes of the names.
SELECT * FROM grid.both_sides;
> grid | public
ALTER TABLE grid.t SET SCHEMA public;
> ERROR 42P07: relation "t" already exists
ALTER TABLE grid.t SET SCHEMA nowhere;
> ERROR 3F000: schema "nowhere" does not exist
ALTER TABLE grid.t SET SCHEMA grid;
> ALTER TABLE
ALTER TABLE grid.t SET SCHEMA "Other.Side";
> ALTER TABLE
ALTER TABLE t SET SCHEMA grid;
> ALTER TABLE
ALTER TABLE "Other.Side".t SET SCHEMA public;
> ALTER TABLE
ALTER TABLE grid.t RENAME TO u;
> ALTER TABLE
ALTER VIEW grid.u SET SCHEMA public;
> ERROR 42809: "grid.u" is not a view
ALTER SCHEMA grid RENAME TO "Other.Side";
> ERROR 42P06: schema "Other.Side" already exists
ALTER SCHEMA nowhere RENAME TO somewhere;
> ERROR 3F000: schema "nowhere" does not exist
ALTER SCHEMA grid RENAME TO net;
> ALTER SCHEMA
CREATE SCHEMA grid;
> CREATE SCHEMA
CREATE TABLE grid.t AS SELECT 1 AS id, 'newcomer' AS home;
> SELECT 1
SELECT *, (SELECT home FROM t), (SELECT home FROM net.u) FROM net.both_sides;
> grid | public | grid | public
ALTER VIEW net.both_sides SET SCHEMA public;
> ALTER VIEW

-- Comments follow what they are on.
COMMENT ON SCHEMA net IS 'Wires';
> COMMENT
COMMENT ON TABLE net.u IS 'It''s small';
> COMMENT
COMMENT ON COLUMN net.u.home IS 'Where';
> COMMENT
COMMENT ON VIEW both_sides IS 'Two';
> COMMENT
COMMENT ON VIEW both_sides IS NULL;
> COMMENT
COMMENT ON TABLE both_sides IS 'Two';
> ERROR 42809: "both_sides" is not a table
COMMENT ON COLUMN net.u.nothing IS 'No';
> ERROR 42703: column "nothing" does not exist
COMMENT ON TABLE nowhere.u IS 'No';
> ERROR 3F000: schema "nowhere" does not exist
COMMENT ON SCHEMA nowhere IS 'No';
> ERROR 3F000: schema "nowhere" does not exist
ALTER TABLE net.u RENAME COLUMN home TO place;
> ALTER TABLE

-- Transactions, and dropping.
BEGIN;
> BEGIN
CREATE SCHEMA draft;
> CREATE SCHEMA
CREATE TABLE draft.t AS SELECT 1 AS id;
> SELECT 1
COMMENT ON SCHEMA draft IS 'New';
> COMMENT
ALTER SCHEMA draft RENAME TO kept;
> ALTER SCHEMA
CREATE VIEW kept.v AS SELECT * FROM kept.t;
> CREATE VIEW
COMMIT;
> COMMIT
BEGIN;
> BEGIN
DROP SCHEMA kept CASCADE;
> DROP SCHEMA
ROLLBACK;
> ROLLBACK
SELECT * FROM kept.v;
> 1
BEGIN;
> BEGIN
CREATE SCHEMA fresh;
> CREATE SCHEMA
CREATE TABLE fresh.events (ts timestamptz PRIMARY KEY) WITH (event_time = ts);
> CREATE TABLE
INSERT INTO fresh.events VALUES ('2020-01-01 00:00Z');
> INSERT 0 1
COMMENT ON SCHEMA fresh IS 'Saved early';
> COMMENT
COMMIT;
> COMMIT
SELECT count(*) FROM fresh.events;
> 1
DROP SCHEMA net;
> ERROR 2BP01: cannot drop schema net because net.u depends on it; use CASCADE
DROP SCHEMA nowhere;
> ERROR 3F000: schema "nowhere" does not exist
DROP SCHEMA net, kept, fresh CASCADE;
> DROP SCHEMA
SELECT * FROM both_sides;
> ERROR 42P01: relation "both_sides" does not exist
DROP SCHEMA grid, "Other.Side", public CASCADE;
> DROP SCHEMA
CREATE TABLE t (id int);
> ERROR 3F000: no schema has been selected to create in
CREATE SCHEMA public;
> CREATE SCHEMA
CREATE TABLE t (id int);
> CREATE TABLE
