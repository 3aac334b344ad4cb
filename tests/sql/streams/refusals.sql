-- What is not supported is refused by name.
CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 1);
> CREATE TABLE

WITH RECURSIVE n AS (SELECT 1) TABLE n;
> ERROR 0A000: WITH RECURSIVE is not supported
SELECT id FROM t GROUP BY ROLLUP (id);
> ERROR 0A000: GROUPING SETS, ROLLUP or CUBE is not supported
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
INSERT INTO t VALUES (1, now()) ON CONFLICT DO NOTHING;
> ERROR 0A000: ON CONFLICT is not supported
INSERT INTO t VALUES (1, now()) RETURNING id;
> ERROR 0A000: RETURNING is not supported
COPY t FROM 'readings.csv';
> ERROR 0A000: COPY with a file or program on the server (psql's \copy reads local files) is not supported
CREATE INDEX ON t (id);
> ERROR 0A000: CREATE INDEX is not supported
CREATE VIEW v AS SELECT 1;
> ERROR 0A000: CREATE VIEW is not supported
TRUNCATE t;
> ERROR 0A000: TRUNCATE is not supported
BEGIN ISOLATION LEVEL SERIALIZABLE;
> ERROR 0A000: an isolation level above READ COMMITTED is not supported
SET DateStyle = 'German';
> ERROR 22023: invalid or unsupported value for parameter "DateStyle": "German"
SET millrace.on_eror = 'aside';
> ERROR 42704: unrecognized configuration parameter "millrace.on_eror"
