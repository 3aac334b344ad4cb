-- The top groups of each window, in a view.
CREATE TABLE t (id int, ts timestamptz, district text, kw int, PRIMARY KEY (id, ts)) WITH (event_time = 'ts');
> CREATE TABLE
INSERT INTO t VALUES (1, '2025-06-01 00:00', 'a', 5), (2, '2025-06-01 00:00', 'a', 7), (3, '2025-06-01 00:00', 'a', 5),
  (4, '2025-06-01 00:00', 'b', 0), (5, '2025-06-01 00:00', NULL, NULL), (6, '2025-06-01 00:00', 'a', 4), (7, '2025-06-01 00:00', 'b', 2),
  (1, '2025-06-01 00:01', 'a', 1), (4, '2025-06-01 00:01', 'b', 9);
> INSERT 0 9
CALL seal('t', '2025-06-01 00:01');
> CALL

-- A LIMIT counts within each window, and the keys settle ties. Only the rows that are kept are computed.
CREATE MATERIALIZED VIEW best AS SELECT window_end, id, 70 / sum(kw) AS ratio
  FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2 ORDER BY window_end, sum(kw) DESC NULLS LAST LIMIT 2;
> CREATE MATERIALIZED VIEW
SELECT * FROM best;
> 2025-06-01 00:01:00+00 | 2 | 10 | final
> 2025-06-01 00:01:00+00 | 1 | 14 | final
> 2025-06-01 00:02:00+00 | 4 | 7 | provisional
> 2025-06-01 00:02:00+00 | 1 | 70 | provisional
CREATE MATERIALIZED VIEW second AS SELECT window_end, id FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2
  ORDER BY max(kw) DESC OFFSET 1 LIMIT 1;
> CREATE MATERIALIZED VIEW
SELECT * FROM second;
> 2025-06-01 00:01:00+00 | 2 | final
> 2025-06-01 00:02:00+00 | 1 | provisional
CREATE MATERIALIZED VIEW worst AS SELECT window_end, 70 / sum(kw) FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, id ORDER BY sum(kw) LIMIT 1;
> CREATE MATERIALIZED VIEW
SELECT * FROM worst;
> ERROR 22012: division by zero
CREATE MATERIALIZED VIEW nothing AS SELECT window_end FROM TUMBLE(t, ts, '1 minute') GROUP BY 1 ORDER BY count(*) LIMIT 0;
> CREATE MATERIALIZED VIEW
SELECT * FROM nothing;
> SELECT 0

CREATE MATERIALIZED VIEW numbered AS SELECT district, id, n FROM (
    SELECT *, row_number() OVER (PARTITION BY window_end, district ORDER BY kw DESC) AS n
    FROM (SELECT window_end, district, id, sum(kw) AS kw FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2, 3) loads WHERE id <> 7
  ) ranks WHERE n < 3;
> CREATE MATERIALIZED VIEW
SELECT * FROM numbered;
> a | 2 | 1 | final
> a | 1 | 2 | final
> b | 4 | 1 | final
> NULL | 5 | 1 | final
> a | 1 | 1 | provisional
> b | 4 | 1 | provisional
CREATE MATERIALIZED VIEW ranked AS WITH loads AS (
    SELECT window_start, id, rank() OVER (PARTITION BY window_start ORDER BY sum(kw) DESC) AS n
    FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2 HAVING count(kw) > 0
  ) SELECT id, n FROM loads WHERE n BETWEEN 2 AND 2;
> CREATE MATERIALIZED VIEW
SELECT * FROM ranked;
> 1 | 2 | final
> 3 | 2 | final
> 1 | 2 | provisional

-- Before its transaction has committed, a view is read from its table.
BEGIN;
> BEGIN
CREATE MATERIALIZED VIEW early AS SELECT id FROM TUMBLE(t, ts, '1 minute') GROUP BY window_end, id ORDER BY sum(kw) DESC NULLS LAST LIMIT 2;
> CREATE MATERIALIZED VIEW
SELECT id FROM early ORDER BY id;
> 1
> 1
> 2
> 4
COMMIT;
> COMMIT
SELECT id FROM early ORDER BY id;
> 1
> 1
> 2
> 4

CREATE MATERIALIZED VIEW v AS SELECT row_number() OVER (PARTITION BY window_end) FROM TUMBLE(t, ts, '1 s') GROUP BY window_end, id;
> ERROR 0A000: a rank without a bound, as in WHERE rank <= 10, in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM (SELECT rank() OVER (ORDER BY id) FROM TUMBLE(t, ts, '1 s') GROUP BY window_end, id) q WHERE rank = 1;
> ERROR 0A000: a ranking without PARTITION BY window_start or window_end in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT lag(id) OVER (PARTITION BY window_end) FROM TUMBLE(t, ts, '1 s') GROUP BY window_end, id;
> ERROR 0A000: lag() or lead() in a materialized view is not supported, since the other row may be any distance away; compare windows in a plain view over this one, or, for a key's previous record, write SELECT ... FROM t r LEFT JOIN PREVIOUS(t, r.ts, within => '1 hour') p USING (id)
CREATE MATERIALIZED VIEW v AS SELECT rank() OVER (PARTITION BY window_end) FROM TUMBLE(t, ts, '1 s') GROUP BY window_end, id LIMIT 1;
> ERROR 0A000: ordering or ranking twice in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT * FROM TUMBLE(t, ts, '1 s') ORDER BY kw LIMIT 1;
> ERROR 0A000: ORDER BY, LIMIT or a window function in a materialized view without GROUP BY is not supported; for each window's top records, write SELECT ... FROM TUMBLE(t, ts, '1 minute') GROUP BY window_end, id, ts ORDER BY max(...) DESC LIMIT 10; for each key's latest, CREATE VIEW latest AS SELECT DISTINCT ON (id) * FROM t WHERE ts > now() - INTERVAL '1 day' ORDER BY id, ts DESC
CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM (SELECT id FROM TUMBLE(t, ts, '1 s') GROUP BY window_end, id) q;
> ERROR 0A000: grouping twice in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(t, ts, '1 s') GROUP BY 1, id ORDER BY 1 DESC LIMIT 10;
> ERROR 0A000: a LIMIT, which counts within each window, without ORDER BY a key or an aggregate in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(t, ts, '1 s') GROUP BY 1, id LIMIT 10;
> ERROR 0A000: a LIMIT, which counts within each window, without ORDER BY a key or an aggregate in a materialized view is not supported
CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(t, ts, '1 s') GROUP BY 1 ORDER BY count(*) LIMIT -1;
> ERROR 2201W: LIMIT must not be negative
