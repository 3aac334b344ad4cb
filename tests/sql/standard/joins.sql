-- Joins, subqueries, WITH and set operations.
\ir fixture.sql

SELECT name, sum(kw) FROM r JOIN sites USING (site) GROUP BY name ORDER BY name;
> north | 11.000
> south | -1.250
SELECT name, count(id) FROM sites s LEFT JOIN r ON r.site = s.site AND kw > 0 GROUP BY name ORDER BY name;
> east | 0
> north | 3
> south | 0
SELECT site, name, id FROM sites FULL JOIN r USING (site) WHERE id IS NULL OR name IS NULL ORDER BY site;
> 30 | east | NULL
> 40 | NULL | 4
> NULL | NULL | 3
SELECT s.site, name, count(*) FROM sites s JOIN r ON r.site = s.site GROUP BY s.site ORDER BY name;
> 10 | north | 4
> 20 | south | 1
SELECT * FROM sites NATURAL JOIN r WHERE kw < 0;
> 20 | south | 2 | 2025-06-01 00:00:45+00 | -1.250 | a
SELECT a.id, b.id FROM r a, r b WHERE a.kw = b.kw AND a.id < b.id;
> 1 | 4
SELECT count(*) FROM sites a JOIN sites b ON a.site < b.site;
> 3
SELECT name, latest.kw FROM sites s
  LEFT JOIN LATERAL (SELECT kw FROM r WHERE r.site = s.site ORDER BY ts LIMIT 1) latest ON true ORDER BY name;
> east | NULL
> north | 1.500
> south | -1.250
SELECT site, n FROM sites, generate_series(1, site / 15) n ORDER BY 1, 2;
> 20 | 1
> 30 | 1
> 30 | 2

SELECT id FROM r WHERE ts = (SELECT max(ts) FROM r);
> 4
SELECT name, (SELECT count(*) FROM r WHERE r.site = s.site), (SELECT max(kw) + s.site FROM r WHERE site = s.site)
  FROM sites s ORDER BY name;
> east | 0 | NULL
> north | 4 | 17.000
> south | 1 | 18.750
SELECT name FROM sites s WHERE NOT EXISTS (SELECT FROM r WHERE r.site = s.site);
> east
SELECT name FROM sites s WHERE EXISTS (SELECT FROM r WHERE r.site > s.site + 15) ORDER BY name;
> north
> south
SELECT site, site IN (SELECT site FROM r), site NOT IN (SELECT site FROM r WHERE site > 0) FROM sites ORDER BY site;
> 10 | t | f
> 20 | t | f
> 30 | NULL | t
SELECT id, site >= ALL (SELECT site FROM sites), site < ANY (SELECT site FROM sites) FROM r WHERE id > 2 ORDER BY id;
> 3 | NULL | NULL
> 4 | t | f
SELECT id, kw FROM r WHERE (id, ts) IN (SELECT id, min(ts) FROM r GROUP BY id) ORDER BY id;
> 1 | 1.500
> 2 | 7.000
> 3 | 4.000
> 4 | 2.500
SELECT site, count(*), (SELECT name FROM sites WHERE site = r.site) FROM r GROUP BY site ORDER BY site;
> 10 | 4 | north
> 20 | 1 | south
> 40 | 1 | NULL
> NULL | 1 | NULL
WITH totals (id, kw) AS (SELECT id, sum(kw) FROM r GROUP BY id)
SELECT id FROM totals WHERE kw > (SELECT avg(kw) FROM totals) ORDER BY id;
> 2

SELECT site FROM r UNION SELECT site FROM sites ORDER BY 1;
> 10
> 20
> 30
> 40
> NULL
SELECT count(*) FROM (SELECT id FROM r UNION ALL SELECT site FROM sites UNION ALL SELECT 2.5) u WHERE id > 2;
> 6
SELECT site FROM r INTERSECT SELECT site FROM sites ORDER BY 1;
> 10
> 20
SELECT site FROM r EXCEPT SELECT site FROM sites ORDER BY 1;
> 40
> NULL

SELECT (SELECT id FROM r);
> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT (SELECT id FROM r WHERE r.site = sites.site) FROM sites;
> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT site FROM r, sites;
> ERROR 42702: column reference "site" is ambiguous
SELECT 1 FROM r, r;
> ERROR 42712: table name "r" specified more than once
SELECT 1 UNION SELECT 1, 2;
> ERROR 42601: each query of a set operation must have the same number of columns

WITH totals AS (SELECT site, sum(kw) AS kw FROM r GROUP BY site)
  SELECT site, (SELECT count(*) FROM totals other WHERE other.kw > totals.kw) FROM totals ORDER BY site;
> 10 | 0
> 20 | 3
> 40 | 2
> NULL | 1
SELECT site, (WITH own AS (SELECT kw FROM r WHERE r.site = s.site) SELECT count(*) FROM own a, own b) FROM sites s
  ORDER BY site;
> 10 | 16
> 20 | 1
> 30 | 0

SELECT * FROM jsonb_array_elements('[1, "a", null, {"b": [2]}]') WITH ORDINALITY;
> 1 | 1
> "a" | 2
> null | 3
> {"b": [2]} | 4
SELECT n, e FROM (VALUES (1, '["a\"", null]'::jsonb), (2, '[]'), (3, NULL)) v (n, j), jsonb_array_elements_text(j) e
  ORDER BY 1, 2;
> 1 | a"
> 1 | NULL
SELECT * FROM (VALUES (1, '{"k": "v"}'::jsonb), (2, '{}')) v (n, j) LEFT JOIN jsonb_each(j) e ON true ORDER BY n;
> 1 | {"k": "v"} | k | "v"
> 2 | {} | NULL | NULL
SELECT n, k, x FROM (VALUES (1, '{"a": 1, "b": 2}'::jsonb), (3, '{"a": 1}')) v (n, j)
  LEFT JOIN jsonb_each_text(j) e (k, x) ON x::int = n ORDER BY n;
> 1 | a | 1
> 3 | NULL | NULL
SELECT n, b.value FROM (VALUES (1, '[[1, 2], [3]]'::jsonb)) v (n, j)
  JOIN jsonb_array_elements(j) WITH ORDINALITY a ON ordinality = n, jsonb_array_elements_text(a.value) b ORDER BY 2;
> 1 | 1
> 1 | 2
SELECT count(*), sum(e::int) FROM (SELECT ('[' || repeat('1,', 9000 * n) || '2]')::jsonb AS j FROM generate_series(1, 2) n) v,
  jsonb_array_elements(j) e;
> 27002 | 27004
SELECT * FROM jsonb_array_elements('{}');
> ERROR 22023: cannot extract elements from an object
