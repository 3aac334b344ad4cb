-- mode(), arrays of percentiles, and building jsonb.
\ir fixture.sql
SELECT mode() WITHIN GROUP (ORDER BY kw), mode() WITHIN GROUP (ORDER BY note), mode() WITHIN GROUP (ORDER BY id DESC) FILTER (WHERE id > 2),
  mode() WITHIN GROUP (ORDER BY site) FILTER (WHERE false) FROM r;
SELECT site, mode() WITHIN GROUP (ORDER BY kw), percentile_cont(ARRAY[0.25, NULL, 1]) WITHIN GROUP (ORDER BY kw),
  percentile_disc('{0,0.5}'::float8[]) WITHIN GROUP (ORDER BY note DESC) FROM r GROUP BY site ORDER BY site;
SELECT percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY ts), percentile_disc(ARRAY[0, 1]) WITHIN GROUP (ORDER BY kw > 2),
  percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY kw) FILTER (WHERE false) FROM r;
SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY kw) FROM r;
SELECT mode(kw) FROM r;

SELECT jsonb_build_object('id', id, 'kw', kw, 'note', note, 'at', ts, 'big', kw > 2, site IS NULL, jsonb_build_array(kw::float8, NULL, '"'))
  FROM r WHERE id < 4 ORDER BY ts LIMIT 4;
SELECT jsonb_build_object(), jsonb_build_array(), jsonb_build_object('a', 1, 'a', 'two', 1.50, 1e20::float8, date '2026-01-02', 'NaN'::real);
SELECT to_jsonb(timestamp '2026-01-02 03:04:05.5'), to_jsonb(interval '1 day 2 h'), to_jsonb(NULL::int), to_jsonb('-Infinity'::float8), to_jsonb('a'::text);
SET TimeZone = 'Asia/Kolkata';
SELECT jsonb_build_array(timestamptz '2026-01-01Z', timestamptz '0044-03-15 12:00Z BC', timestamp '0044-03-15 12:00 BC');
SELECT jsonb_build_object(note, 1) FROM r;
SELECT jsonb_build_object('a');
SELECT jsonb_build_object('{}'::jsonb, 1);

-- What an aggregate works out from its other keys and states.
SELECT 1, site, site - 1, count(*), sum(id::smallint + 2), avg(id::smallint - 7), avg(kw / nullif(id - 1, 0)) FROM r GROUP BY 1, 2, 3 ORDER BY 2;
SELECT 1, count(*) FROM r WHERE id > 9 GROUP BY 1;
