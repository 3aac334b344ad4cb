-- mode(), arrays of percentiles, and building jsonb.
\ir fixture.sql
SELECT mode() WITHIN GROUP (ORDER BY kw), mode() WITHIN GROUP (ORDER BY note), mode() WITHIN GROUP (ORDER BY id DESC) FILTER (WHERE id > 2),
  mode() WITHIN GROUP (ORDER BY site) FILTER (WHERE false) FROM r;
> 2.500 | a | 4 | NULL
SELECT site, mode() WITHIN GROUP (ORDER BY kw), percentile_cont(ARRAY[0.25, NULL, 1]) WITHIN GROUP (ORDER BY kw),
  percentile_disc('{0,0.5}'::float8[]) WITHIN GROUP (ORDER BY note DESC) FROM r GROUP BY site ORDER BY site;
> 10 | 1.500 | {2,NULL,7} | {é,b}
> 20 | -1.250 | {-1.25,NULL,-1.25} | {a,a}
> 40 | 2.500 | {2.5,NULL,2.5} | {Z,Z}
> NULL | 4.000 | {4,NULL,4} | {"",""}
SELECT percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY ts), percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY kw > 2),
  percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY kw) FILTER (WHERE false) FROM r;
> {"2025-06-01 00:00:00+00","2025-06-01 00:02:00+00"} | {f,t} | NULL
SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY kw) FROM r;
> ERROR 22003: percentile value 2 is not between 0 and 1
SELECT mode(kw) FROM r;
> ERROR 42809: WITHIN GROUP goes with percentile_cont, percentile_disc and mode, and only them

SELECT jsonb_build_object('id', id, 'kw', kw, 'note', note, 'at', ts, 'big', kw > 2, site IS NULL, jsonb_build_array(kw::float8, NULL, '"'))
  FROM r WHERE id < 4 ORDER BY ts LIMIT 4;
> {"at": "2025-06-01T00:00:00+00:00", "id": 1, "kw": 1.500, "big": false, "note": "a", "false": [1.5, null, "\""]}
> {"at": "2025-06-01T00:00:05+00:00", "id": 2, "kw": 7.000, "big": true, "note": "é", "false": [7, null, "\""]}
> {"at": "2025-06-01T00:00:20+00:00", "id": 1, "kw": 2.500, "big": true, "note": "b", "false": [2.5, null, "\""]}
> {"at": "2025-06-01T00:00:30+00:00", "id": 3, "kw": 4.000, "big": true, "note": "", "true": [4, null, "\""]}
SELECT jsonb_build_object(), jsonb_build_array(), jsonb_build_object('a', 1, 'a', 'two', 1.50, 1e20::float8, date '2026-01-02', 'NaN'::real);
> {} | [] | {"a": "two", "1.50": 100000000000000000000, "2026-01-02": "NaN"}
SELECT to_jsonb(timestamp '2026-01-02 03:04:05.5'), to_jsonb(interval '1 day 2 h'), to_jsonb(NULL::int), to_jsonb('-Infinity'::float8), to_jsonb('a'::text);
> "2026-01-02T03:04:05.5" | "1 day 02:00:00" | NULL | "-Infinity" | "a"
SET TimeZone = 'Asia/Kolkata';
> SET
SELECT jsonb_build_array(timestamptz '2026-01-01Z', timestamptz '0044-03-15 12:00Z BC', timestamp '0044-03-15 12:00 BC');
> ["2026-01-01T05:30:00+05:30", "0044-03-15T17:53:28+05:53:28 BC", "0044-03-15T12:00:00 BC"]
SELECT jsonb_build_object(note, 1) FROM r;
> ERROR 22023: argument 1: key must not be null
SELECT jsonb_build_object('a');
> ERROR 22023: argument list must have even number of elements
SELECT jsonb_build_object('{}'::jsonb, 1);
> ERROR 22023: key value must be scalar, not array, composite, or json

-- What an aggregate works out from its other keys and states.
SELECT 1, site, site - 1, count(*), sum(id::smallint + 2), avg(id::smallint - 7), avg(kw / nullif(id - 1, 0)) FROM r GROUP BY 1, 2, 3 ORDER BY 2;
> 1 | 10 | 9 | 4 | 13 | -5.7500000000000000 | 7.0000000000000000
> 1 | 20 | 19 | 1 | 4 | -5.0000000000000000 | -1.25000000000000000000
> 1 | 40 | 39 | 1 | 6 | -3.0000000000000000 | 0.83333333333333333333
> 1 | NULL | NULL | 1 | 5 | -4.0000000000000000 | 2.0000000000000000
SELECT 1, count(*) FROM r WHERE id > 9 GROUP BY 1;
> SELECT 0
