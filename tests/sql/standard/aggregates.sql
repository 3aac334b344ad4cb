-- Grouping sets, and aggregates of pairs.
\ir fixture.sql
SELECT site, id, sum(kw), count(*), grouping(site, id) FROM r GROUP BY ROLLUP (site, id) ORDER BY 5, 1, 2;
> 10 | 1 | 4.000 | 3 | 0
> 10 | 2 | 7.000 | 1 | 0
> 20 | 2 | -1.250 | 1 | 0
> 40 | 4 | 2.500 | 1 | 0
> NULL | 3 | 4.000 | 1 | 0
> 10 | NULL | 11.000 | 4 | 1
> 20 | NULL | -1.250 | 1 | 1
> 40 | NULL | 2.500 | 1 | 1
> NULL | NULL | 4.000 | 1 | 1
> NULL | NULL | 16.250 | 7 | 3
SELECT site, id % 2 AS odd, count(DISTINCT note) FROM r GROUP BY CUBE (1, odd) HAVING grouping(site) = 1 ORDER BY 2;
> NULL | 0 | 3
> NULL | 1 | 3
> NULL | NULL | 5
SELECT site, note, max(kw) FROM r WHERE id = 2 GROUP BY GROUPING SETS ((site, note), ROLLUP (site), ()) ORDER BY 1, 2;
> 10 | é | 7.000
> 10 | NULL | 7.000
> 20 | a | -1.250
> 20 | NULL | -1.250
> NULL | NULL | 7.000
> NULL | NULL | 7.000
SELECT count(*) FROM (SELECT FROM r GROUP BY DISTINCT ROLLUP (site, id), ROLLUP (id, site)) s;
> 14
SELECT site, count(*), sum(kw) FROM r WHERE id > 9 GROUP BY ROLLUP (site);
> NULL | 0 | NULL
SELECT 1 FROM r GROUP BY ();
> 1
SELECT * FROM (SELECT site, count(*) FROM r GROUP BY ROLLUP (site)) s WHERE site IS NULL ORDER BY 2;
> NULL | 1
> NULL | 7
SELECT site, count(*) FROM r GROUP BY ROLLUP (site) HAVING site = 10;
> 10 | 4
SELECT site, sum(site), rank() OVER (ORDER BY count(*)), (SELECT name FROM sites s WHERE s.site = r.site)
FROM r WHERE kw > (SELECT min(kw) FROM r) GROUP BY ROLLUP (site) ORDER BY grouping(site), 1;
> 10 | 30 | 3 | north
> 40 | 40 | 1 | NULL
> NULL | NULL | 1 | NULL
> NULL | 70 | 4 | NULL
SELECT site, name, site % 20 FROM sites GROUP BY site, ROLLUP (site % 20) ORDER BY 1, 3 LIMIT 2;
> 10 | north | 10
> 10 | north | NULL
SELECT name FROM sites GROUP BY ROLLUP (site);
> ERROR 42803: column "sites.name" must appear in the GROUP BY clause or be used in an aggregate function
SELECT s.grouping FROM (SELECT grouping(site) FROM sites GROUP BY site) s LIMIT 1;
> 0
SELECT grouping(id) FROM r GROUP BY site;
> ERROR 42803: arguments to GROUPING must be grouping expressions of the associated query level
SELECT site FROM r WHERE grouping(site) = 0 GROUP BY site;
> ERROR 42803: grouping operations are not allowed in WHERE
SELECT sum(grouping(site)) FROM r GROUP BY site;
> ERROR 42803: grouping operations are not allowed in the argument of an aggregate
-- Two entries of the select list are two keys, even if they are equal. Any other mention means the first.
-- These sort outside the grouping query, in which PostgreSQL 15 would sort by only one of the two.
WITH s AS MATERIALIZED (SELECT site a, site b, count(*) FROM sites WHERE site < 30 GROUP BY GROUPING SETS (a, b))
TABLE s ORDER BY b, a;
> NULL | 10 | 1
> NULL | 20 | 1
> 10 | NULL | 1
> 20 | NULL | 1
WITH s AS MATERIALIZED (SELECT site, site b, site + 1, site FROM sites WHERE site = 10 GROUP BY CUBE (b, site))
TABLE s ORDER BY 1, 2;
> 10 | 10 | 11 | 10
> 10 | NULL | 11 | 10
> NULL | 10 | NULL | NULL
> NULL | NULL | NULL | NULL
WITH s AS MATERIALIZED (SELECT site % 20, site % 20, sum(site) FROM sites GROUP BY DISTINCT 1, CUBE (2), CUBE (2))
TABLE s ORDER BY 2, 1;
> 0 | 0 | 20
> 10 | 10 | 40
> 0 | NULL | 20
> 10 | NULL | 40
SELECT *, name FROM sites GROUP BY 1, 2, ROLLUP (3) HAVING name = 'east' ORDER BY 3;
> 30 | east | east
> 30 | east | NULL
SELECT site a, site b FROM sites WHERE site = 10 GROUP BY ROLLUP (b) ORDER BY 1;
> 10 | 10
> NULL | NULL
SELECT site % 20, count(*) FROM sites GROUP BY DISTINCT GROUPING SETS (1, site % 20, sites.site%20) ORDER BY 1;
> 0 | 1
> 10 | 2
-- Only what is written as a key is that key. IS NOT NULL, nullif and a wider sum are computed from the column.
SELECT site, site IS NOT NULL FROM r WHERE id = 1 GROUP BY ROLLUP (site IS NULL, site) ORDER BY 1, 2;
> 10 | t
> NULL | f
> NULL | f
SELECT site, site::bigint, site = 10, site + 1::bigint, nullif(site, 10), grouping(site = 10),
  count(*) OVER (PARTITION BY site::bigint)
FROM sites WHERE site < 20 GROUP BY GROUPING SETS (1, 2, 3) ORDER BY 1, site::bigint;
> 10 | NULL | NULL | 11 | NULL | 1 | 2
> NULL | 10 | NULL | NULL | NULL | 1 | 1
> NULL | NULL | t | NULL | NULL | 0 | 2
CREATE VIEW pairs (k, y, x) AS
  SELECT id, kw::float8, extract(epoch FROM ts)::float8 FROM r UNION ALL
  VALUES (5, 1, 1), (5, 1, 2), (6, 1, 1), (6, 2, 1), (7, NULL, 1), (8, 1, 'inf'::float8), (8, 2, 1),
         (9, 0.1, 1e9), (9, 0.3, 1e9 + 1), (9, 0.2, 1e9 + 4);
> CREATE VIEW
SELECT k,
  corr(y, x)::real AS corr, covar_pop(y, x)::real AS covar_pop,
  covar_samp(y, x)::real AS covar_samp, regr_count(y, x)::real AS regr_count,
  regr_avgx(y, x)::real AS regr_avgx, regr_avgy(y, x)::real AS regr_avgy,
  regr_sxx(y, x)::real AS regr_sxx, regr_syy(y, x)::real AS regr_syy,
  regr_sxy(y, x)::real AS regr_sxy, regr_slope(y, x)::real AS regr_slope,
  regr_intercept(y, x)::real AS regr_intercept, regr_r2(y, x)::real AS regr_r2
FROM pairs GROUP BY k ORDER BY k;
> 1 | 1 | 5 | 10 | 2 | 1.748736e+09 | 2 | 200 | 0.5 | 10 | 0.05 | -8.74368e+07 | 1
> 2 | -1 | -82.5 | -165 | 2 | 1.748736e+09 | 2.875 | 800 | 34.03125 | -165 | -0.20625 | 3.606768e+08 | 1
> 3 | NULL | 0 | NULL | 1 | 1.748736e+09 | 4 | 0 | 0 | 0 | NULL | NULL | NULL
> 4 | NULL | 0 | NULL | 1 | 1.7487361e+09 | 2.5 | 0 | 0 | 0 | NULL | NULL | NULL
> 5 | NULL | 0 | 0 | 2 | 1.5 | 1 | 0.5 | 0 | 0 | 0 | 1 | 1
> 6 | NULL | 0 | 0 | 2 | 1 | 1.5 | 0 | 0.5 | 0 | NULL | NULL | NULL
> 7 | NULL | NULL | NULL | 0 | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
> 8 | NaN | NaN | NaN | 2 | Infinity | 1.5 | NaN | 0.5 | NaN | NaN | NaN | NaN
> 9 | 0.24019223 | 0.033333335 | 0.05 | 3 | 1e+09 | 0.2 | 8.666667 | 0.02 | 0.1 | 0.011538462 | -1.1538461e+07 | 0.057692308
SELECT corr(kw, site)::real, regr_slope(site, id * 1000000000000) FILTER (WHERE id > 1)::real FROM r;
> -0.22913241 | 1.25e-11
SELECT id, covar_pop(kw, site) OVER (ORDER BY id, ts ROWS 2 PRECEDING)::real FROM r ORDER BY id, ts;
> 1 | 0
> 1 | 0
> 1 | 0
> 2 | 0
> 2 | -20.625
> 3 | -20.625
> 4 | 18.75
SELECT corr(note, kw) FROM r;
> ERROR 42883: function corr(text, numeric) does not exist
