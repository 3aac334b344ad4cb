-- A transaction's changes to the catalog and to reference tables happen together, or not at all.
CREATE TABLE topo (meter int PRIMARY KEY, district text);
> CREATE TABLE
INSERT INTO topo VALUES (1, 'north'), (2, 'south');
> INSERT 0 2

BEGIN;
> BEGIN
DELETE FROM topo;
> DELETE 2
SELECT count(*) FROM topo;
> 0
INSERT INTO topo VALUES (3, 'east'), (3, 'west');
> ERROR 23505: duplicate key value violates the primary key of "topo"
SELECT 1;
> ERROR 25P02: current transaction is aborted, commands ignored until end of transaction block
COMMIT;
> ROLLBACK
SELECT * FROM topo ORDER BY 1;
> 1 | north
> 2 | south

BEGIN;
> BEGIN
TRUNCATE topo, topo;
> TRUNCATE TABLE
INSERT INTO topo VALUES (3, 'east');
> INSERT 0 1
SAVEPOINT a;
> SAVEPOINT
SET statement_timeout = 120000;
> SET
INSERT INTO topo VALUES (4, 'west');
> INSERT 0 1
SAVEPOINT a;
> SAVEPOINT
UPDATE topo SET district = 'nowhere';
> UPDATE 2
INSERT INTO topo VALUES (4, 'again');
> ERROR 23505: duplicate key value violates the primary key of "topo"
RELEASE a;
> ERROR 25P02: current transaction is aborted, commands ignored until end of transaction block
ROLLBACK TO a;
> ROLLBACK
SELECT * FROM topo ORDER BY 1;
> 3 | east
> 4 | west
RELEASE a;
> RELEASE
ROLLBACK TO a;
> ROLLBACK
SHOW statement_timeout;
> 0
INSERT INTO topo VALUES (5, 'centre');
> INSERT 0 1
COMMIT;
> COMMIT
SELECT * FROM topo ORDER BY 1;
> 3 | east
> 5 | centre

BEGIN;
> BEGIN
CREATE TABLE staged (meter int, district text);
> CREATE TABLE
INSERT INTO staged SELECT meter + 10, district FROM topo;
> INSERT 0 2
DROP TABLE topo;
> DROP TABLE
CREATE TABLE topo (meter int PRIMARY KEY, district text);
> CREATE TABLE
ALTER TABLE topo ADD COLUMN phase int;
> ALTER TABLE
INSERT INTO topo SELECT *, 3 FROM staged;
> INSERT 0 2
DROP TABLE staged;
> DROP TABLE
COMMIT;
> COMMIT
SELECT * FROM topo ORDER BY 1;
> 13 | east | 3
> 15 | centre | 3

BEGIN;
> BEGIN
DROP TABLE topo;
> DROP TABLE
CREATE TABLE other (a int);
> CREATE TABLE
ROLLBACK;
> ROLLBACK
SELECT count(*) FROM topo;
> 2
SELECT count(*) FROM other;
> ERROR 42P01: relation "other" does not exist

DROP TABLE topo, other;
> ERROR 42P01: relation "other" does not exist
DROP TABLE topo, topo;
> DROP TABLE
