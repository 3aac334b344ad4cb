-- All that belongs to a stream table or a dimension follows it to a new name.
\ir ../standard/fixture.sql

CREATE TABLE tariffs (id bigint, since timestamptz, tariff text, PRIMARY KEY (id, since)) WITH (valid_from = 'since', colocate_with = 'r');
> CREATE TABLE
CREATE TABLE owners (site int, since timestamptz, owner text, PRIMARY KEY (site, since)) WITH (valid_from = 'since');
> CREATE TABLE
CREATE MATERIALIZED VIEW v AS SELECT window_end, tariff, owner, count(*) FROM TUMBLE(r, ts, '1 day') x LEFT JOIN AS_OF(tariffs, x.ts) t ON t.id = x.id LEFT JOIN AS_OF(owners, x.ts) o ON o.site = x.site GROUP BY 1, 2, 3;
> CREATE MATERIALIZED VIEW
CREATE VIEW plain AS SELECT count(r.id) AS saved, (SELECT count(r_aside.id) FROM r_aside) AS aside, (SELECT count(tariffs.tariff) FROM r JOIN AS_OF(tariffs, r.ts) tariffs USING (id)) AS joined, (SELECT count(*) FROM TUMBLE(r, ts, '1 day')) AS windowed FROM r;
> CREATE VIEW
INSERT INTO r VALUES (1, '2025-06-01 00:00:00', 10, 99, 'conflict');
> ERROR 22000: 1 row was set aside (1 conflict); 0 saved. See r_aside
ALTER TABLE r RENAME TO readings;
> ALTER TABLE
ALTER TABLE tariffs RENAME TO plans;
> ALTER TABLE
ALTER TABLE owners RENAME TO holders;
> ALTER TABLE
INSERT INTO r VALUES (9, '2025-06-01');
> ERROR 42P01: relation "r" does not exist
SELECT count(*) FROM r_aside;
> ERROR 42P01: relation "r_aside" does not exist
INSERT INTO readings VALUES (9, '2025-06-01');
> INSERT 0 1
INSERT INTO plans VALUES (1, '2025-01-01', 'night');
> INSERT 0 1
INSERT INTO holders VALUES (10, '2025-01-01', 'city');
> INSERT 0 1
SELECT tariff, owner, count FROM v ORDER BY 1, 2;
> night | city | 3
> NULL | city | 1
> NULL | NULL | 4
SELECT note FROM readings_aside;
> conflict
SELECT * FROM plain;
> 8 | 1 | 3 | 8
SELECT table_name FROM millrace.views;
> readings
ALTER TABLE readings_aside RENAME TO other;
> ERROR 42809: "readings_aside" is part of its table, and is dropped with it
ALTER TABLE sites RENAME TO readings_aside;
> ERROR 42P07: relation "readings_aside" already exists
ALTER TABLE sites RENAME TO x_aside;
> ALTER TABLE
ALTER TABLE readings RENAME TO x;
> ERROR 42710: relation "x_aside" has the name that the table needs for its records set aside
ALTER TABLE readings RENAME TO a_name_of_sixty_three_bytes_leaves_no_room_for_the_suffix_aside;
> ERROR 42622: a stream table's name can have 62 bytes, so that its records set aside get another
-- Another table takes its place.
CREATE TABLE fresh (id bigint, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 1);
> CREATE TABLE
BEGIN;
> BEGIN
ALTER TABLE readings RENAME TO former;
> ALTER TABLE
ALTER TABLE fresh RENAME TO readings;
> ALTER TABLE
ALTER TABLE readings ADD COLUMN volts int;
> ALTER TABLE
INSERT INTO readings VALUES (1, '2025-06-01', 230);
> INSERT 0 1
COMMIT;
> COMMIT
SELECT id, volts FROM readings;
> 1 | 230
SELECT * FROM plain;
> 8 | 1 | 3 | 8
