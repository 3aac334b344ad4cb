-- Corners of the grammar, each of which must get an answer or a clear error.
CREATE TABLE t (id int, ts timestamptz, j jsonb, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 2);
> CREATE TABLE
CREATE TABLE u (a int NOT NULL, b text NULL);
> CREATE TABLE
INSERT INTO t VALUES (1, '2025-01-01', '{"a": [5, 6]}'), (2, '2025-01-01', DEFAULT);
> INSERT 0 2
INSERT INTO u (SELECT);
> ERROR 23502: null value in column "a" of relation "u" violates not-null constraint
INSERT INTO u (b, a) WITH one AS (SELECT 1 AS n) SELECT NULL, n FROM one;
> INSERT 0 1

SELECT count(*) FROM (SELECT FROM t UNION SELECT FROM u) none;
> 1
SELECT count(*) FROM (SELECT DISTINCT * FROM (SELECT FROM t) none) one;
> 1
SELECT count(*) FROM (SELECT FROM t INTERSECT SELECT) none;
> 1
SELECT 1 IN (SELECT);
> ERROR 42601: unequal number of entries in row expressions
SELECT ROW() IN (SELECT);
> ERROR 0A000: comparing a row without fields is not supported
SELECT ROW() IN (ROW());
> ERROR 42601: unequal number of entries in row expressions
SELECT ROW(1) IN (ROW(1), ROW(2)), (1, 2) IS DISTINCT FROM (1, NULL), ROW(1) = 1;
> ERROR 0A000: row expression is not supported
SELECT (1, 2) IS NULL;
> ERROR 0A000: row expression is not supported
SELECT count(*) FROM t GROUP BY (id, ts) HAVING true ORDER BY 1 LIMIT ALL OFFSET NULL;
> 1
> 1
SELECT j -> 'a' ->> 0, public.t.id FROM public.t ORDER BY id FETCH FIRST ROW ONLY;
> 5 | 1
SELECT j[:1] FROM t;
> ERROR 0A000: a subscript, or selecting a field of a row (for jsonb, use ->), is not supported
SELECT (t.*).id FROM t;
> ERROR 0A000: a subscript, or selecting a field of a row (for jsonb, use ->), is not supported
SELECT count(t.*) FROM t;
> ERROR 0A000: a whole row as a value is not supported
SELECT B'1', X'f';
> ERROR 0A000: a bit string is not supported
SELECT - - 1, + id, OPERATOR(pg_catalog.-) id FROM t ORDER BY 2 LIMIT (SELECT count(*) FROM u);
> 1 | 1 | -1
SELECT 1 = ANY (ARRAY[]), 1 < ALL (ARRAY[2, NULL]);
> f | NULL
SELECT $1;
> ERROR 42P02: there is no parameter $1
SELECT current_user, current_schema, current_setting('TimeZone'), current_setting('nothing', true);
> tester | public | UTC | NULL
SELECT CURRENT_TIME(2);
> ERROR 0A000: function current_time_n() is not supported
SELECT sum(id) OVER (), generate_series(1, 2) FROM t;
> ERROR 0A000: generate_series outside FROM, other than once in a SELECT without FROM, is not supported
SELECT generate_series(1, 2), count(*);
> 1 | 1
> 2 | 1
SELECT generate_series(1, 2) + 1 AS n ORDER BY n DESC;
> 3
> 2
SELECT * FROM generate_series(1, 2, 0);
> ERROR 22023: step size cannot equal zero
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807);
> 9223372036854775806
> 9223372036854775807
SELECT * FROM current_user;
> ERROR 0A000: sqlvalue function in FROM is not supported
SELECT * FROM hop();
> ERROR 42883: the arguments of HOP are (table, time, slide, size, zone, offset, closed)
SELECT * FROM tumble(t.*, ts, size => '1 s');
> ERROR 42601: a name is expected, not star
SELECT count(*) FROM tumble("table" => 't', "time" => 'ts', size => '1 day', zone => 'Mars');
> ERROR 22023: time zone "Mars" not recognized
SELECT lag(id, NULL, 0) OVER w, ntile(0) OVER () FROM t WINDOW w AS ();
> ERROR 22014: argument of ntile must be greater than zero
SELECT id FROM t WINDOW v AS (v);
> ERROR 42704: window "v" does not exist
SELECT (SELECT max(t.id) FROM u) FROM t;
> ERROR 0A000: an aggregate of only an outer query's columns is not supported
SELECT id, (SELECT count(*) FROM u WHERE a = max(t.id)) FROM t GROUP BY id;
> ERROR 0A000: an aggregate of only an outer query's columns is not supported
SELECT id, (VALUES (id + 1)), EXISTS (SELECT id UNION SELECT a FROM u) FROM t ORDER BY (SELECT - id);
> 2 | 3 | t
> 1 | 2 | t
SELECT id FROM t JOIN u ON a IN (SELECT id) AND EXISTS (TABLE u);
> 1
VALUES (1), (DEFAULT);
> ERROR 0A000: set to default is not supported
UPDATE u SET (a, b) = (SELECT 1, 'x');
> ERROR 0A000: setting several columns from a subquery is not supported
UPDATE u AS v SET b = (SELECT max(id) FROM t WHERE id > v.a) WHERE NOT EXISTS (SELECT WHERE a < 0);
> UPDATE 1
DELETE FROM u WHERE CURRENT OF c;
> ERROR 0A000: current of expression is not supported
COPY u (b) TO STDOUT (FORMAT csv, HEADER, NULL 'none', QUOTE '''', DELIMITER ';');
> 2
COPY (DELETE FROM u) TO STDOUT;
> ERROR 0A000: anything but SELECT here is not supported
COPY u TO STDOUT (FORCE_QUOTE *);
> ERROR 0A000: option "force_quote" is not supported
EXPLAIN (ANALYZE false, VERBOSE) VALUES (1) UNION SELECT a FROM u WHERE a NOT IN (SELECT id FROM t) LIMIT 1;
> Append:
>   Values: 1 rows
> Append:
>   Read u
>   In:
>     On the leaders of 2 of 2 partitions, each partition by itself:
>       Scan t (id)
>       Use summaries
>       Distinct: id
>     Keys: (a) = (id)
>   Filter: (NOT matched)
> Distinct: column1
> Limit: 1, offset 0
EXPLAIN EXECUTE nothing;
> ERROR 0A000: anything but SELECT here is not supported
CREATE MATERIALIZED VIEW v (stop) WITH (revise_every = 2) AS SELECT window_end FROM TUMBLE(t, ts, '1 s') GROUP BY 1;
> CREATE MATERIALIZED VIEW
CALL seal(t, through => now());
> ERROR 42703: column "t" does not exist
SET TIME ZONE INTERVAL '1' HOUR;
> ERROR 0A000: a time zone as an interval with its unit outside the quotes is not supported
SET TIME ZONE -3;
> SET
SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE, NOT DEFERRABLE;
> SET
SET search_path FROM CURRENT;
> SET
SHOW TRANSACTION ISOLATION LEVEL;
> read committed
SAVEPOINT a;
> ERROR 25P01: savepoints can only be used in transaction blocks
DISCARD ALL;
> DISCARD ALL
GRANT ALL (a) ON u TO nobody;
> ERROR 0A000: a privilege on columns is not supported
GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC;
> ERROR 0A000: PUBLIC as a user is not supported
CREATE USER nobody PASSWORD NULL IN ROLE a, b;
> ERROR 22023: a user needs a PASSWORD that is not empty
CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p;
> ERROR 22023: a subscription needs WITH (table = '...')
ALTER TABLE IF EXISTS nothing ADD b int;
> ALTER TABLE
> WARNING: relation "nothing" does not exist, skipping
ALTER TABLE t ADD IF NOT EXISTS j int, RESET (lateness);
> ALTER TABLE
> WARNING: column "j" already exists, skipping
ALTER INDEX t_pkey RENAME TO s;
> ERROR 0A000: RENAME of anything but a schema, a table, a table's column, a view or a policy is not supported
DROP FUNCTION f(int);
> ERROR 0A000: DROP of anything but a schema, table, view, policy, subscription, publication or user is not supported
DROP TABLE IF EXISTS public.u, t, nothing CASCADE;
> DROP TABLE
> WARNING: relation "nothing" does not exist, skipping
