-- CREATE OR REPLACE MATERIALIZED VIEW.
\ir ../standard/fixture.sql

CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM TUMBLE(r, ts, '1 hour') GROUP BY window_end;
> ERROR 42P16: view "v" must keep its windows, with their size, slide, offset, zone and closed side; create another view for other windows
CREATE VIEW plain AS SELECT * FROM v;
> CREATE VIEW
create /* Again. */ or replace materialized view v AS SELECT count(kw) AS n, window_end FROM TUMBLE(r, ts, '1 day') GROUP BY 2;
> CREATE MATERIALIZED VIEW
SELECT * FROM v;
> 6 | 2025-06-02 00:00:00+00 | provisional
SELECT * FROM plain WHERE window_status = 'provisional';
> 6 | provisional
CREATE MATERIALIZED VIEW v AS SELECT 'CREATE OR REPLACE MATERIALIZED VIEW' FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> ERROR 42P07: relation "v" already exists

BEGIN;
> BEGIN
CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 1::bigint AS n, window_end FROM TUMBLE(r, ts, '1 day') GROUP BY 2;
> CREATE MATERIALIZED VIEW
SELECT * FROM plain;
> 1 | provisional
ROLLBACK;
> ROLLBACK
SELECT * FROM plain;
> 6 | provisional

BEGIN;
> BEGIN
CREATE MATERIALIZED VIEW w AS SELECT 1 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT 2 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
CREATE TABLE other (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts');
> CREATE TABLE
CREATE MATERIALIZED VIEW x AS SELECT 3 AS n FROM TUMBLE(other, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
CREATE OR REPLACE MATERIALIZED VIEW x AS SELECT 4 AS n FROM TUMBLE(other, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
INSERT INTO other VALUES ('2025-06-01');
> INSERT 0 1
COMMIT;
> COMMIT
SELECT w.n, x.n FROM w, x;
> 2 | 4

CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT 2.5 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> ERROR 42P16: view "w" must keep the names and types of its columns, and can add others only at the end
CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT 2 AS n FROM TUMBLE(other, ts, '1 day') GROUP BY window_end;
> ERROR 42P16: view "w" must keep its table
CREATE OR REPLACE MATERIALIZED VIEW plain AS SELECT 2 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> ERROR 42809: "plain" is not a materialized view
CREATE OR REPLACE MATERIALIZED VIEW IF NOT EXISTS w AS SELECT 2 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> ERROR 42601: OR REPLACE cannot go with IF NOT EXISTS

-- A numeric keeps its precision, since subscribers go on.
CREATE MATERIALIZED VIEW scaled AS SELECT 2.5 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
CREATE OR REPLACE MATERIALIZED VIEW scaled AS SELECT 2.5 * 2 AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> ERROR 42P16: column "n" of view "scaled" must keep its type; cast it to numeric(2,1)
CREATE OR REPLACE MATERIALIZED VIEW scaled AS SELECT (2.5 * 2)::numeric(2,1) AS n FROM TUMBLE(r, ts, '1 day') GROUP BY window_end;
> CREATE MATERIALIZED VIEW
