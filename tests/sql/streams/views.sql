-- Windows, ad hoc and as standing queries.
\ir ../standard/fixture.sql

SELECT window_start, window_end, count(*), sum(kw) FROM HOP(r, ts, INTERVAL '30 seconds', INTERVAL '1 minute')
  GROUP BY window_start, window_end ORDER BY window_end;
> 2025-05-31 23:59:30+00 | 2025-06-01 00:00:30+00 | 3 | 11.000
> 2025-06-01 00:00:00+00 | 2025-06-01 00:01:00+00 | 5 | 13.750
> 2025-06-01 00:00:30+00 | 2025-06-01 00:01:30+00 | 3 | 2.750
> 2025-06-01 00:01:00+00 | 2025-06-01 00:02:00+00 | 1 | NULL
> 2025-06-01 00:01:30+00 | 2025-06-01 00:02:30+00 | 1 | 2.500
> 2025-06-01 00:02:00+00 | 2025-06-01 00:03:00+00 | 1 | 2.500
SELECT window_start, first(kw), last(note) FROM TUMBLE(r, ts, '1 day', zone => 'America/New_York') GROUP BY 1;
> 2025-05-31 04:00:00+00 | 1.500 | Z
SELECT * FROM HOP(r, ts, '0 s', '1 s');
> ERROR 22023: a window's size and slide must be positive
SELECT * FROM TUMBLE(r, kw, '1 s');
> ERROR 42804: windows need a timestamp with time zone, and "kw" is not one

CREATE MATERIALIZED VIEW load AS
  SELECT window_start, window_end, site, count(*) AS n, sum(kw) AS kw
  FROM HOP(r, ts, INTERVAL '30 seconds', INTERVAL '1 minute') WHERE note IS NOT NULL
  GROUP BY site, window_end, window_start HAVING min(kw) > 0;
> CREATE MATERIALIZED VIEW
CALL seal('r', '2025-06-01 00:02');
> CALL
SELECT * FROM load ORDER BY window_end, site;
> 2025-05-31 23:59:30+00 | 2025-06-01 00:00:30+00 | 10 | 3 | 11.000 | final
> 2025-06-01 00:00:00+00 | 2025-06-01 00:01:00+00 | 10 | 3 | 11.000 | final
> 2025-06-01 00:00:00+00 | 2025-06-01 00:01:00+00 | NULL | 1 | 4.000 | final
> 2025-06-01 00:00:30+00 | 2025-06-01 00:01:30+00 | NULL | 1 | 4.000 | final
> 2025-06-01 00:01:30+00 | 2025-06-01 00:02:30+00 | 40 | 1 | 2.500 | provisional
SELECT window_end, n FROM load WHERE site = 10 ORDER BY window_end DESC LIMIT 1;
> 2025-06-01 00:01:00+00 | 3
SELECT max(window_end) FROM load WHERE window_status = 'final';
> 2025-06-01 00:01:30+00
SELECT name, kw FROM load JOIN sites USING (site) WHERE window_start = '2025-06-01 00:00';
> north | 11.000
SELECT count(*) FROM load WHERE window_start > '2025-06-01 00:00' AND window_end <= '2025-06-01 00:02:30';
> 2

DECLARE finals CURSOR FOR
  SELECT window_end, n, window_status, removed FROM subscribe('load', emit => 'final', since => '2025-01-01') WHERE site = 10;
> DECLARE CURSOR
FETCH finals;
> 2025-06-01 00:00:30+00 | 3 | final | f
FETCH finals;
> 2025-06-01 00:01:00+00 | 3 | final | f
CLOSE finals;
> CLOSE CURSOR
SELECT view_name, table_name FROM millrace.views;
> load | r

SELECT count(*) FROM subscribe('load');
> ERROR 0A000: sorting or aggregating subscribe(), which never ends, is not supported
CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r;
> ERROR 0A000: a materialized view that aggregates without HOP or TUMBLE is not supported, since only a window becomes final; write SELECT window_start, ... FROM TUMBLE(r, ts, '1 hour') GROUP BY window_start, ..., which also replaces time_bucket and date_trunc; for a total over all time, sum that view in a plain CREATE VIEW
REFRESH MATERIALIZED VIEW CONCURRENTLY load;
> REFRESH MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW load WITH NO DATA;
> ERROR 0A000: WITH NO DATA is not supported
REFRESH MATERIALIZED VIEW r;
> ERROR 42809: "r" is not a materialized view
CREATE MATERIALIZED VIEW v AS SELECT site FROM TUMBLE(r, ts, '1 s') GROUP BY site;
> ERROR 0A000: a materialized view without GROUP BY window_start or window_end is not supported
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') WHERE ts < now() GROUP BY 1;
> ERROR 0A000: now() and its kin are not supported here: no recomputation could repeat them
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') JOIN sites USING (site) GROUP BY 1;
> ERROR 0A000: a materialized view cannot join "sites", because it keeps no history and so a window could not be computed again; create it WITH (valid_from = ...) and join it with AS_OF, or join it when you read the view
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(r, ts, '1 s') GROUP BY 1 ORDER BY 1;
> ERROR 0A000: ORDER BY without LIMIT in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT window_end, sum(kw), sum(id) FROM TUMBLE(r, ts, '1 s') GROUP BY 1;
> ERROR 42701: column "sum" specified more than once
INSERT INTO load VALUES (now());
> ERROR 42809: "load" is not a stream table
DROP TABLE load;
> ERROR 42809: "load" is not a table
DROP TABLE r;
> ERROR 2BP01: cannot drop table r because load depends on it; use CASCADE
DROP MATERIALIZED VIEW load;
> DROP MATERIALIZED VIEW
DROP TABLE r;
> DROP TABLE
