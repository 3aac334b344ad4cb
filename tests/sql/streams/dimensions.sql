-- Defining dimensions, and changing their rows. The clock starts at 2026-01-01 00:00 UTC.
CREATE TABLE r (meter bigint, ts timestamptz, PRIMARY KEY (meter, ts)) WITH (event_time = 'ts', partitions = 3, retention = '1 day');
> CREATE TABLE
CREATE TABLE d (meter bigint, since date, PRIMARY KEY (meter, since)) WITH (valid_from = 'since');
> ERROR 42P16: the column in valid_from must have type timestamp with time zone
CREATE TABLE d (meter bigint, since timestamptz, PRIMARY KEY (since, meter)) WITH (valid_from = 'since');
> ERROR 42P16: a dimension needs a primary key that ends with its valid_from, "since"
CREATE TABLE d (meter bigint, since timestamptz) WITH (valid_from = 'since');
> ERROR 42P16: a dimension needs a primary key that ends with its valid_from, "since"
CREATE TABLE d (since timestamptz PRIMARY KEY) WITH (event_time = 'since', valid_from = 'since');
> ERROR 42P16: a dimension takes no event_time: it has no watermark
CREATE TABLE d (since timestamptz PRIMARY KEY) WITH (valid_from = 'since', partitions = 2);
> ERROR 42P16: a dimension takes no partitions: colocate_with gives it those of another table
CREATE TABLE d (since timestamptz PRIMARY KEY) PARTITION BY HASH (since) WITH (valid_from = 'since');
> ERROR 42P16: a dimension takes no PARTITION BY; colocate_with divides it as that table is
CREATE TABLE d (meter bigint, since timestamptz, PRIMARY KEY (meter, since)) WITH (event_time = 'since', colocate_with = 'r');
> ERROR 42P16: colocate_with is for a dimension, which needs valid_from
CREATE TABLE d (meter int, since timestamptz, PRIMARY KEY (meter, since)) WITH (valid_from = 'since', colocate_with = 'r');
> ERROR 42P16: the primary key before valid_from, (meter integer), must match the hash key of "r" by position and type: (meter bigint)
CREATE TABLE d (meter bigint, since timestamptz, PRIMARY KEY (meter, since)) WITH (valid_from = 'since', colocate_with = 'nothing');
> ERROR 42P01: relation "nothing" does not exist
CREATE TABLE d (feeder int, since timestamptz, id bigint, PRIMARY KEY (id, since)) WITH (valid_from = 'since', colocate_with = 'r');
> CREATE TABLE
CREATE TABLE e (meter bigint, since timestamptz, PRIMARY KEY (meter, since)) WITH (valid_from = 'since', colocate_with = 'd');
> ERROR 42809: colocate_with needs a table with an event_time, and "d" is a dimension
ALTER TABLE d SET (retention = '1 day');
> ERROR 42P16: a dimension takes no retention: its rows stay until they are deleted
ALTER TABLE d RESET (colocate_with);
> ERROR 0A000: changing a table's colocate_with is not supported
ALTER TABLE r SET (valid_from = 'ts');
> ERROR 0A000: changing a table's valid_from is not supported
CALL seal('d', '2025-01-01Z');
> ERROR 42809: seal is not for dimensions, and "d" is one
CREATE MATERIALIZED VIEW moves AS SELECT window_end, count(*) FROM TUMBLE(d, since, '1 day') GROUP BY 1;
> ERROR 0A000: a materialized view over a dimension, which has no watermark, is not supported
-- Neither retention nor max_ahead bounds valid_from.
INSERT INTO d SELECT m, since, m FROM generate_series(1, 3) m, (VALUES (timestamptz '0001-01-01Z'), ('9999-01-01Z')) v (since);
> INSERT 0 6
INSERT INTO d VALUES (10, '0001-01-01Z', 1), (40, '2025-12-31 12:00Z', 4) ON CONFLICT (id, since) DO UPDATE SET feeder = d.feeder + excluded.feeder;
> INSERT 0 2
ALTER TABLE d ADD COLUMN phase text;
> ALTER TABLE
UPDATE d SET phase = 'L1' WHERE id = 2;
> UPDATE 2
DELETE FROM d WHERE id = 3 OR since > now();
> DELETE 4
SELECT id, feeder, phase FROM d ORDER BY 1;
> 1 | 11 | NULL
> 2 | 2 | L1
> 4 | 40 | NULL
-- Time that its table has closed is closed for it too.
ALTER TABLE r SET (frozen_before = '2025-12-31Z');
> ALTER TABLE
DELETE FROM d;
> ERROR 55000: records of "d" cannot be changed in time that frozen_before, allowed_lateness or retention has closed; leave them out by a condition on "since"
INSERT INTO d VALUES (5, '2025-12-30Z', 5);
> ERROR 22000: 1 row was set aside (1 late); 0 saved. See d_aside. A row is late if it is further behind the watermark than the table's allowed_lateness, or before its frozen_before
INSERT INTO d VALUES (11, '0001-01-01Z', 1), (5, '2025-12-31Z', 5);
> INSERT 0 2
DROP TABLE r;
> ERROR 2BP01: cannot drop table r because d depends on it; use CASCADE
DROP TABLE r CASCADE;
> DROP TABLE
SELECT * FROM d;
> ERROR 42P01: relation "d" does not exist
-- A write saves the definitions that it needs.
BEGIN;
> BEGIN
CREATE TABLE r (site text, n int, ts timestamptz, PRIMARY KEY (site, n, ts)) PARTITION BY HASH (site) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
CREATE TABLE d (site text, since timestamptz, PRIMARY KEY (site, since)) WITH (valid_from = 'since', colocate_with = 'r');
> CREATE TABLE
INSERT INTO d VALUES ('north', '2020-01-01Z');
> INSERT 0 1
COMMIT;
> COMMIT
DROP TABLE r, d;
> DROP TABLE
