-- string_agg.
\ir fixture.sql

SELECT string_agg(note, ',' ORDER BY ts), string_agg(note, '' ORDER BY note DESC) FROM r;
> a,é,b,,a,Z | ébaaZ
SELECT site, string_agg(note, ', ' ORDER BY kw DESC, id) FROM r GROUP BY site ORDER BY site;
> 10 | é, b, a
> 20 | a
> 40 | Z
> NULL | 
SELECT string_agg(id::text, '<' ORDER BY kw NULLS FIRST, id), string_agg(id::text, '>' ORDER BY kw DESC NULLS LAST, id) FROM r;
> 1<2<1<1<4<3<2 | 2>3>1>4>1>2>1
SELECT string_agg(DISTINCT note, '|'), string_agg(DISTINCT note, '|' ORDER BY note DESC), count(DISTINCT note) FROM r;
> |Z|a|b|é | é|b|a|Z| | 5
SELECT id, string_agg(DISTINCT note, '|') FILTER (WHERE kw > 2) FROM r GROUP BY id ORDER BY id;
> 1 | b
> 2 | é
> 3 | 
> 4 | Z
SELECT string_agg(note, ',') IS NULL FROM r WHERE id > 9;
> t
SELECT string_agg(NULL, ',') IS NULL, string_agg('x', ',') FROM r;
> t | x,x,x,x,x,x,x
-- Each value but the first comes after its own delimiter.
SELECT string_agg(note, site::text ORDER BY ts), string_agg(note, NULL ORDER BY ts) FROM r;
> a10é10b20a40Z | aébaZ
SELECT string_agg(note, site::text ORDER BY note, ts DESC) FROM r;
> 40Z20a10a10b10é
SELECT string_agg(DISTINCT note, (SELECT min(name) FROM sites)) FROM r;
> eastZeastaeastbeasté
SELECT string_agg(note, ',' ORDER BY 1 / (id - 1), ts) FILTER (WHERE id > 1) FROM r;
> ,Z,é,a
SELECT name, (SELECT string_agg(note, name ORDER BY ts) FROM r WHERE r.site = s.site) FROM sites s ORDER BY 1;
> east | NULL
> north | anorthénorthb
> south | a
SELECT name, (SELECT string_agg(DISTINCT note, name) FROM r WHERE r.site = s.site) FROM sites s ORDER BY 1;
> east | NULL
> north | anorthbnorthé
> south | a
SELECT string_agg(note, ',' ORDER BY (SELECT name FROM sites s WHERE s.site = r.site) DESC, ts) FROM r;
> ,Z,a,a,é,b
SELECT name, string_agg(note, ',' ORDER BY ts) FROM r JOIN sites USING (site) GROUP BY ROLLUP (name) ORDER BY 1;
> north | a,é,b
> south | a
> NULL | a,é,b,a
SELECT id FROM r GROUP BY id HAVING string_agg(note, '' ORDER BY ts) = 'ab';
> 1
SET work_mem = '64kB';
> SET
SELECT md5(string_agg(s, ';' ORDER BY k)) FROM (SELECT g % 5000 AS k, string_agg(g::text, ',' ORDER BY -g) || string_agg(DISTINCT (g % 3)::text, '') AS s FROM generate_series(1, 40000) g GROUP BY 1) lists;
> 756e50a13d6ef681ca37f1a99f5d503a
SELECT string_agg(id, ',') FROM r;
> ERROR 42883: function string_agg(bigint, unknown) does not exist
SELECT string_agg(note) FROM r;
> ERROR 42883: function string_agg(text) does not exist
SELECT string_agg(DISTINCT note, ',' ORDER BY ts) FROM r;
> ERROR 42P10: in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list
SELECT string_agg(note, ',' ORDER BY count(*)) FROM r;
> ERROR 42803: aggregate functions are not allowed in the argument of an aggregate
