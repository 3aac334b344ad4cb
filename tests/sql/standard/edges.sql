-- Corners of PostgreSQL's behaviour.

-- The first quantifier decides whether the whole match is the longest or the shortest.
SELECT regexp_replace('id=7;kw=3;', 'id.*?=.*;', ''), substring('abcabc' FROM '.*b.*?'), substring('ab' FROM '[*?]|a|ab');
> kw=3; | abcabc | ab
SELECT regexp_replace('xaba', 'x??(xab)??a', '-'), regexp_replace('aab', 'a+?|aab', '-'), regexp_replace('aabb', '(a+?)b*', '-');
> -ba | - | -abb
SELECT regexp_replace('aabb', 'a{2}?b+', '-'), regexp_replace('aabb', 'a{2,2}?b+', '-'), regexp_count('<a><b>', '<.+?>+');
> - | -b | 2
SELECT E'\x0b' ~ '\s', E'\x0b' ~ '[\s]', E'\x0b' ~ '\S', E'a\nb' ~ '(?m)a.b', E'a\nb' ~ '(?n)^b', E'a\nb' ~ '(?p)a[^-x]b', 'a' ~ '[](?=a]';
> t | t | f | f | t | f | t
SELECT 'aa' ~ '^a{02}$', 'A' ~* '(?c)a';
> t | f

SELECT generate_series(1, 2), count(*) OVER (), row_number() OVER ();
> 1 | 1 | 1
> 2 | 1 | 1
SELECT '[1, 2]'::jsonb #>> '{+1}', '[1, 2]'::jsonb #>> '{" 1"}', '[1, 2]'::jsonb #>> '{"1 "}', '[1, 2]'::jsonb #>> '{""}';
> 2 | 2 | NULL | NULL

-- Infinite offsets.
SELECT x, count(*) OVER (ORDER BY x RANGE 'Infinity' PRECEDING), count(*) OVER (ORDER BY x DESC RANGE 'Infinity' PRECEDING),
  count(*) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING),
  count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING)
FROM (VALUES ('-Infinity'::real), (1), ('Infinity'), ('NaN'), (NULL)) v (x) ORDER BY x;
> -Infinity | 1 | 3 | 1 | 1
> 1 | 2 | 2 | 1 | 1
> Infinity | 3 | 1 | 3 | 3
> NaN | 1 | 1 | 1 | 1
> NULL | 1 | 1 | 1 | 1
SELECT count(*) OVER (ORDER BY x RANGE 'NaN' PRECEDING) FROM (VALUES (1::float8)) v (x);
> ERROR 22013: frame offset must not be NaN

-- A prepared statement does not give columns under their old names.
CREATE TABLE flows (inward int, outward int);
> CREATE TABLE
PREPARE all_flows AS TABLE flows;
> PREPARE
DROP TABLE flows;
> DROP TABLE
CREATE TABLE flows (outward int, inward int);
> CREATE TABLE
EXECUTE all_flows;
> ERROR 0A000: cached plan must not change result type

-- A parameter's first use gives it its type, even where the plan does without that use.
PREPARE shared AS WITH c AS MATERIALIZED (SELECT * FROM generate_series(1, 9) g WHERE g > $1 LIMIT $2) SELECT count(*) FROM c;
> PREPARE
EXECUTE shared (2, 5);
> 5
PREPARE unused AS WITH c AS (SELECT FROM flows WHERE inward = $1) SELECT $1;
> PREPARE
EXECUTE unused ('07');
> 7
PREPARE folded AS SELECT CASE WHEN false THEN $1 ELSE 1 END, $1 + $1, NULL::date - $2::int, $2 * 2, $3 AND false, $3;
> PREPARE
EXECUTE folded ('4', '5', 'yes');
> 1 | 8 | NULL | 10 | f | t
PREPARE listed_first AS SELECT $1::numeric FROM generate_series(1, 3) g WHERE g > $1;
> PREPARE
EXECUTE listed_first (2.5);
> 2.5
