-- What is not supported is refused by name.
CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 1);
> CREATE TABLE

-- As text, {10} would come before {9}.
SELECT id FROM t GROUP BY id ORDER BY percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id);
> ERROR 0A000: sorting or aggregating an array of percentiles, or putting it into jsonb, is not supported
WITH p AS MATERIALIZED (SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) AS ids FROM t GROUP BY ts) SELECT max(ids) FROM p;
> ERROR 0A000: sorting or aggregating an array of percentiles, or putting it into jsonb, is not supported
SELECT jsonb_build_object('ids', (SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM t));
> ERROR 0A000: sorting or aggregating an array of percentiles, or putting it into jsonb, is not supported
CREATE MATERIALIZED VIEW arrays AS SELECT window_start, id::text AS name, percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) AS ids
  FROM TUMBLE(t, ts, '1 hour') GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW by_array AS SELECT window_start, ids, count(*) FROM TUMBLE(arrays, window_start, '1 day') GROUP BY 1, 2;
> CREATE MATERIALIZED VIEW
SELECT ids FROM arrays ORDER BY name;
> SELECT 0
SELECT name FROM arrays ORDER BY ids;
> ERROR 0A000: sorting or aggregating an array of percentiles, or putting it into jsonb, is not supported
WITH a AS MATERIALIZED (TABLE by_array) SELECT max(ids) FROM a;
> ERROR 0A000: sorting or aggregating an array of percentiles, or putting it into jsonb, is not supported
DROP MATERIALIZED VIEW arrays CASCADE;
> DROP MATERIALIZED VIEW
CREATE MATERIALIZED VIEW v AS SELECT window_end, id FROM TUMBLE(t, ts, '1 day') GROUP BY 1, ROLLUP (id);
> ERROR 0A000: GROUPING SETS, ROLLUP, CUBE or GROUPING in a materialized view is not supported
SELECT 7, id FROM t GROUP BY ROLLUP (1, 2);
> ERROR 0A000: a constant in only some grouping sets is not supported
SELECT FROM t GROUP BY CUBE (id, id + 1, id + 2, id + 3, id + 4, id + 5, id + 6);
> ERROR 54001: a query can have at most 64 grouping sets
SELECT ARRAY[1];
> ERROR 0A000: array expression is not supported
SELECT '1'::money;
> ERROR 0A000: type "money" is not supported
SELECT t FROM t;
> ERROR 0A000: a whole row as a value is not supported
SELECT id FROM t FOR UPDATE;
> ERROR 0A000: FOR UPDATE or FOR SHARE is not supported
SELECT id FROM t TABLESAMPLE SYSTEM (1);
> ERROR 0A000: range table sample is not supported
SELECT 'a' SIMILAR TO 'a';
> ERROR 0A000: SIMILAR TO is not supported
SELECT 'a' COLLATE "de_DE";
> ERROR 0A000: collation "de_DE" is not supported
SELECT random();
> ERROR 0A000: function random() is not supported
SELECT * FROM unnest('{}');
> ERROR 0A000: function unnest in FROM is not supported
SELECT count(*) OVER (ROWS CURRENT ROW EXCLUDE TIES);
> ERROR 0A000: EXCLUDE in a window frame is not supported
INSERT INTO t VALUES (1, now()) ON CONFLICT (abs(id)) DO NOTHING;
> ERROR 0A000: an expression in the target of ON CONFLICT is not supported
INSERT INTO t VALUES (1, now()) RETURNING id;
> ERROR 0A000: RETURNING is not supported
COPY t FROM 'readings.csv';
> ERROR 0A000: COPY with a file or program on the server (psql's \copy reads local files) is not supported
CREATE INDEX ON t (id);
> ERROR 0A000: CREATE INDEX is not supported
CREATE TEMPORARY VIEW v AS SELECT 1;
> ERROR 0A000: a TEMPORARY view is not supported
TRUNCATE t;
> ERROR 0A000: TRUNCATE on a stream table (use DELETE) is not supported
BEGIN ISOLATION LEVEL SERIALIZABLE;
> ERROR 0A000: the isolation level SERIALIZABLE is not supported
SET DateStyle = 'German';
> ERROR 22023: invalid or unsupported value for parameter "DateStyle": "German"
SET enable_seqscan = off;
> ERROR 0A000: the setting "enable_seqscan" is not supported
SET shop.tenant = 7;
> ERROR 0A000: a setting of one's own is not supported
SET synchronous_commit = off;
> SET
SET millrace.on_eror = 'aside';
> ERROR 42704: unrecognized configuration parameter "millrace.on_eror"

-- Such an aggregate is the outer query's.
SELECT (SELECT count(*) FILTER (WHERE r.volts < 207)) FROM (VALUES (230), (198)) r(volts);
> ERROR 0A000: an aggregate of only an outer query's columns is not supported
SELECT (SELECT sum((SELECT r.volts))) FROM (VALUES (230)) r(volts);
> ERROR 0A000: an aggregate of only an outer query's columns is not supported
SELECT (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY r.volts)) FROM (VALUES (230)) r(volts);
> ERROR 0A000: an aggregate of only an outer query's columns is not supported
SELECT FROM t r HAVING EXISTS (SELECT FROM t WHERE id = max(r.id));
> ERROR 0A000: an aggregate of only an outer query's columns is not supported

SELECT rank(2) WITHIN GROUP (ORDER BY id) FROM t;
> ERROR 0A000: the hypothetical-set aggregate rank is not supported
SELECT regexp_count('a', 'a', 1);
> ERROR 0A000: regexp_count with a start position is not supported
SELECT regexp_replace('a', 'a', 'b', 1, 1);
> ERROR 0A000: regexp_replace with a start position is not supported
SELECT substring('a' SIMILAR 'a' ESCAPE '#');
> ERROR 0A000: substring ... SIMILAR is not supported
SELECT INTERVAL 'P0002-10-15';
> ERROR 0A000: the alternative ISO 8601 form of an interval, as in "P0002-10-15", is not supported
SELECT date '5874897-12-31';
> ERROR 0A000: a year before 4713 BC or after 99999, as in "5874897-12-31", is not supported
SELECT timestamp '4714-11-24 BC';
> ERROR 0A000: a year before 4713 BC or after 99999, as in "4714-11-24 BC", is not supported
SET TIME ZONE 'PST8PDT,M3.2.0,M11.1.0';
> ERROR 0A000: a POSIX time zone with summer time, as in "pst8pdt,m3.2.0,m11.1.0", is not supported: name a place instead

-- Settings that would change answers.
SET extra_float_digits = 0;
> ERROR 0A000: extra_float_digits below 1 is not supported
SET extra_float_digits = 3;
> SET

SELECT (1, 2) = (SELECT 1, 2);
> ERROR 0A000: comparing a row with a subquery, other than by IN, ANY or ALL, is not supported
SELECT greatest(j, '10') FROM (VALUES ('9'::jsonb)) v (j);
> ERROR 0A000: ordering jsonb values is not supported
SELECT least('9'::jsonb, '10');
> ERROR 0A000: ordering jsonb values is not supported
SELECT t, t::varchar FROM (VALUES ('a')) v (t) GROUP BY GROUPING SETS (t, t::varchar);
> ERROR 0A000: writing one key of grouping sets in two ways is not supported
SELECT g + 2, g + (1 + 1) FROM generate_series(1, 2) g GROUP BY CUBE (1, 2);
> ERROR 0A000: writing one key of grouping sets in two ways is not supported
SELECT g AS a, g AS b, grouping(g) FROM generate_series(1, 2) g GROUP BY CUBE (b, a);
> ERROR 0A000: GROUPING of a value that is a key under two names is not supported
CREATE TABLE twice (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1);
> CREATE TABLE
BEGIN ISOLATION LEVEL REPEATABLE READ;
> BEGIN
TABLE twice EXCEPT TABLE twice;
> ERROR 0A000: reading a stream table or materialized view twice under REPEATABLE READ is not supported
ROLLBACK;
> ROLLBACK
BEGIN ISOLATION LEVEL REPEATABLE READ;
> BEGIN
WITH once AS MATERIALIZED (TABLE twice) TABLE once EXCEPT TABLE once;
> SELECT 0
COMMIT;
> COMMIT
-- What is left out of time and bytea.
SELECT timetz '10:00+02';
> ERROR 0A000: type "timetz" is not supported
SELECT time(3) '10:00';
> ERROR 0A000: type "time" with a length or precision is not supported
SELECT localtime(3);
> ERROR 0A000: function localtime_n() is not supported
SELECT time '10:00' AT TIME ZONE 'UTC';
> ERROR 0A000: AT TIME ZONE of a time, which gives a timetz, is not supported
SELECT time 'now';
> ERROR 0A000: the date/time value "now" is not supported
SELECT (time '10:00', time '11:00') OVERLAPS (time '10:30', time '12:00');
> ERROR 0A000: function overlaps(time without time zone, time without time zone, time without time zone, time without time zone) is not supported
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY time '10:00');
> ERROR 0A000: percentile_cont of intervals is not supported
SELECT bytea 'a' LIKE 'a';
> ERROR 0A000: LIKE on bytea is not supported
SELECT convert_to('a', 'LATIN1');
> ERROR 0A000: the encoding "LATIN1" is not supported: only UTF8 is
SELECT "quantile of"(bytea 'no sketch', 0.5);
> ERROR 0A000: function quantile of(bytea, numeric) is not supported
SET bytea_output = 'escape';
> ERROR 0A000: bytea_output = escape is not supported

-- PostgreSQL answers these recursions, so they are not called invalid.
WITH RECURSIVE z (n) AS (SELECT 1 UNION ALL (SELECT n + 1 FROM z WHERE n < 9 EXCEPT SELECT 5)) TABLE z;
> ERROR 0A000: this form of recursion is not supported: recursive reference to query "z" must not appear within INTERSECT, EXCEPT or an aggregate
WITH RECURSIVE z (n) AS (SELECT 1 UNION ALL (WITH y AS (TABLE z) SELECT a.n + b.n FROM y a, y b WHERE a.n < 5)) TABLE z;
> ERROR 0A000: this form of recursion is not supported: recursive reference to query "z" must not appear more than once
