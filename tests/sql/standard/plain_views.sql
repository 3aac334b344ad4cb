-- Views that are not materialized.
\ir fixture.sql

CREATE VIEW named (id, label) AS SELECT site, upper(name) FROM sites WHERE site < 30;
> CREATE VIEW
CREATE VIEW paired AS SELECT * FROM sites JOIN named ON id = site;
> CREATE VIEW
SELECT * FROM paired ORDER BY site;
> 10 | north | 10 | NORTH
> 20 | south | 20 | SOUTH
SELECT (SELECT label FROM named WHERE id = s.site) FROM sites s ORDER BY site;
> NORTH
> SOUTH
> NULL
WITH sites AS (SELECT 1 AS site) SELECT count(*) FROM named;
> 2
CREATE VIEW twice AS SELECT site, site FROM sites;
> ERROR 42701: column "site" specified more than once
CREATE VIEW named AS SELECT site FROM sites;
> ERROR 42P07: relation "named" already exists

-- A star keeps the columns that it had.
ALTER TABLE sites ADD COLUMN label text;
> ALTER TABLE
CREATE OR REPLACE VIEW named (id, label) AS SELECT site, name, 1 AS site FROM sites;
> CREATE VIEW
ALTER VIEW named RENAME TO labelled;
> ALTER VIEW
CREATE TABLE named (other int);
> CREATE TABLE
SELECT * FROM paired ORDER BY site;
> 10 | north | 10 | north
> 20 | south | 20 | south
> 30 | east | 30 | east
CREATE OR REPLACE VIEW labelled AS SELECT site AS id FROM sites;
> ERROR 42P16: view "labelled" must keep the names and types of its columns, and can add others only at the end
CREATE OR REPLACE VIEW labelled AS SELECT name AS id, name AS label, site FROM sites;
> ERROR 42P16: view "labelled" must keep the names and types of its columns, and can add others only at the end
CREATE OR REPLACE VIEW sites AS SELECT * FROM named;
> ERROR 42809: "sites" is not a view
ALTER VIEW labelled RENAME TO paired;
> ERROR 42P07: relation "paired" already exists

DROP TABLE sites;
> ERROR 2BP01: cannot drop table sites because labelled depends on it; use CASCADE
DROP VIEW labelled;
> ERROR 2BP01: cannot drop view labelled because paired depends on it; use CASCADE
DROP VIEW sites;
> ERROR 42809: "sites" is not a view
DROP TABLE paired;
> ERROR 42809: "paired" is not a table
DROP MATERIALIZED VIEW paired;
> ERROR 42809: "paired" is not a materialized view
BEGIN;
> BEGIN
DROP VIEW labelled, paired;
> DROP VIEW
CREATE VIEW paired AS SELECT count(*) FROM sites;
> CREATE VIEW
SELECT * FROM paired;
> 3
ROLLBACK;
> ROLLBACK
DROP TABLE sites CASCADE;
> DROP TABLE
SELECT * FROM paired;
> ERROR 42P01: relation "paired" does not exist
