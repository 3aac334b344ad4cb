-- What runs where.
\ir ../standard/fixture.sql

EXPLAIN SELECT kw FROM r WHERE id = 1 AND ts >= '2025-06-01' AND ts < '2025-06-02';
> On the leaders of 1 of 4 partitions:
>   Scan r (id, ts, kw), event time from 2025-06-01T00:00:00Z before 2025-06-02T00:00:00Z
>   Filter: (id = 1)
EXPLAIN SELECT name, avg(kw) FROM sites JOIN r USING (site) WHERE name <> 'east' AND kw > 0 GROUP BY name;
> On the leaders of 4 of 4 partitions:
>   Scan r (site, kw)
>   Use summaries where a key's hour has one value of: kw, site
>   Filter: (kw > 0.000)
>   Join:
>     Read sites
>     Filter: (name <> 'east')
>     Keys: (site) = (site)
>   Partial aggregate: sum(kw), count(kw) by name
> Shuffle among the nodes, if large
> Merge aggregates: sum(kw), count(kw) by name
> Project: name, (sum(kw) / CASE WHEN (count(kw) = 0) THEN NULL ELSE count(kw) END)
EXPLAIN SELECT id, max(kw) FROM r GROUP BY id ORDER BY 2 DESC LIMIT 3;
> On the leaders of 4 of 4 partitions, each partition by itself:
>   Scan r (id, kw)
>   Use summaries
>   Aggregate: max(kw) by id
>   Sort: max(kw) DESC; first 3
> Sort: max(kw) DESC; first 3
> Limit: 3, offset 0
EXPLAIN SELECT site, count(DISTINCT id) FROM r GROUP BY site;
> On the leaders of 4 of 4 partitions, each partition by itself:
>   Scan r (id, site)
>   Use summaries where a key's hour has one value of: site
>   Aggregate:  by site, id
>   Partial aggregate: count(id) by site
> Shuffle among the nodes, if large
> Merge aggregates: count(id) by site
EXPLAIN SELECT max(step) FROM (SELECT kw - lag(kw) OVER (PARTITION BY id ORDER BY ts) AS step FROM r) steps;
> On the leaders of 4 of 4 partitions, each partition by itself:
>   Scan r (id, ts, kw)
>   Window functions: lag; partition (id), order (ts)
>   Project: (kw - lag)
>   Partial aggregate: max((kw - lag))
> Merge aggregates: max((kw - lag))
EXPLAIN SELECT window_end, count(*) FROM HOP(r, ts, '10 s', '1 min') WHERE window_end = '2025-06-01 00:01' GROUP BY 1;
> On the leaders of 4 of 4 partitions:
>   Scan r (ts), event time from 2025-06-01T00:00:00Z before 2025-06-01T00:01:00Z
>   Partial aggregate: count(*) by date_bin('00:00:10', ts, '1970-01-01 00:00:00+00')
> Shuffle among the nodes, if large
> Merge aggregates: count(*) by date_bin('00:00:10', ts, '1970-01-01 00:00:00+00')
> Windows: 60 s long, every 10 s
> Filter: (window_end = '2025-06-01 00:01:00+00')
> Aggregate: sum(count(*)) by window_end
> Project: window_end, sum(count(*))::bigint
EXPLAIN SELECT name, (SELECT count(*) FROM r WHERE r.site = s.site) FROM sites s;
> Read sites
> Left join:
>   On the leaders of 4 of 4 partitions:
>     Scan r (site)
>     Use summaries where a key's hour has one value of: site
>     Partial aggregate: count(*) by site
>   Shuffle among the nodes, if large
>   Merge aggregates: count(*) by site
>   Keys: (site) = (site)
> Project: name, coalesce(count(*), 0)
EXPLAIN WITH totals AS (SELECT id, sum(kw) AS kw FROM r GROUP BY id) SELECT id FROM totals
  WHERE kw = (SELECT max(kw) FROM totals);
> First, for $65536:
>   Read totals, which runs once:
>     On the leaders of 4 of 4 partitions, each partition by itself:
>       Scan r (id, kw)
>       Use summaries
>       Aggregate: count(kw), sum(kw) by id
>       Project: id, CASE WHEN (count(kw) > 0) THEN sum(kw) END
>   Aggregate: max(kw)
>   Limit: 2, offset 0
> Read totals, which runs once
> Filter: (kw = $65536)
EXPLAIN SELECT count(*) FROM r a JOIN r b USING (id) WHERE a.kw > b.kw;
> On the leaders of 4 of 4 partitions, each partition by itself:
>   Scan r (id, kw)
>   Use summaries where a key's hour has one value of: kw
>   Join, inside each partition unless the other side is small:
>     On the leaders of 4 of 4 partitions:
>       Scan r (id, kw)
>     Keys: (id) = (id)
>     Condition: (kw > kw)
>   Partial aggregate: count(*)
> Merge aggregates: count(*)
EXPLAIN SELECT count(*), max(kw), count(DISTINCT id) FROM r;
> On the leaders of 4 of 4 partitions, each partition by itself:
>   Scan r (id, kw)
>   Use summaries
>   Aggregate: count(*), max(kw) by id
>   Partial aggregate: sum(count(*)), max(max(kw)), count(id)
> Merge aggregates: sum(count(*)), max(max(kw)), count(id)
> Project: sum(count(*))::bigint, max(max(kw)), count(id)

-- A mention as the table of TUMBLE or HOP counts, however it is written.
EXPLAIN WITH c AS (SELECT ts FROM r WHERE kw > 0) SELECT FROM TUMBLE(c, ts, '1 hour') a, HOP('c', ts, '1 hour', '2 hours') b;
> Read c, which runs once:
>   On the leaders of 4 of 4 partitions:
>     Scan r (ts, kw)
>     Filter: (kw > 0.000)
> Windows: 3600 s long, every 3600 s
> Join:
>   Read c, which runs once
>   Windows: 7200 s long, every 3600 s
EXPLAIN WITH c AS (SELECT ts FROM r WHERE kw > 0) SELECT FROM c, TUMBLE(size => '1 hour', "table" => lower('C'), "time" => ts) b;
> Read c, which runs once:
>   On the leaders of 4 of 4 partitions:
>     Scan r (ts, kw)
>     Filter: (kw > 0.000)
> Join:
>   Read c, which runs once
>   Windows: 3600 s long, every 3600 s
