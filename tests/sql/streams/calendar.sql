-- Windows in months and weeks, in a zone, and with an offset.
\ir ../standard/fixture.sql

SELECT window_start, window_end, count(*) FROM TUMBLE(r, ts, '1 month') GROUP BY 1, 2;
> 2025-06-01 00:00:00+00 | 2025-07-01 00:00:00+00 | 7
SELECT window_start, window_end, count(*) FROM TUMBLE(r, ts, '1 month', 'America/New_York') GROUP BY 1, 2;
> 2025-05-01 04:00:00+00 | 2025-06-01 04:00:00+00 | 7
SELECT window_start, window_end, count(*) FROM HOP(r, ts, '6 months', '1 year', INTERVAL '3 months 5 days') GROUP BY 1, 2 ORDER BY 1;
> 2024-10-06 00:00:00+00 | 2025-10-06 00:00:00+00 | 7
> 2025-04-06 00:00:00+00 | 2026-04-06 00:00:00+00 | 7

-- Weeks start on Monday in a zone, and otherwise as the epoch did.
SELECT DISTINCT window_start FROM TUMBLE(r, ts, '1 week', zone => 'UTC');
> 2025-05-26 00:00:00+00
SELECT DISTINCT window_start FROM TUMBLE(r, ts, '1 week', zone => 'UTC', "offset" => '-1 day');
> 2025-06-01 00:00:00+00
SELECT DISTINCT window_start FROM TUMBLE(r, ts, '1 week');
> 2025-05-29 00:00:00+00

SELECT DISTINCT window_start FROM TUMBLE(r, ts, '1 day', 'Europe/London', '5 hours');
> 2025-05-31 04:00:00+00
SELECT DISTINCT window_start FROM TUMBLE(r, ts, '1 day', INTERVAL '5 hours', 'Europe/London');
> 2025-05-31 04:00:00+00
SELECT window_start, count(*) FROM HOP(r, ts, '1 minute', '2 minutes', INTERVAL '15 s') GROUP BY 1 ORDER BY 1;
> 2025-05-31 23:58:15+00 | 2
> 2025-05-31 23:59:15+00 | 6
> 2025-06-01 00:00:15+00 | 5
> 2025-06-01 00:01:15+00 | 1
EXPLAIN SELECT window_end, count(*) FROM HOP(r, ts, '3 months', '1 year', 'Europe/London', '1 month 5 hours') GROUP BY 1;
> On the leaders of 4 of 4 partitions:
>   Scan r (ts)
>   Use summaries
>   Windows: 3 months long, every 3 months, from month 2, offset by 18000 s, in Europe/London
>   Partial aggregate: count(*) by window_start
> Shuffle among the nodes, if large
> Merge aggregates: count(*) by window_start
> Windows: 12 months long, every 3 months, from month 2, offset by 18000 s, in Europe/London
> Aggregate: sum(count(*)) by window_end
> Project: window_end, sum(count(*))::bigint

SELECT * FROM TUMBLE(r, ts, '1 day', '6 hours');
> ERROR 22023: "6 hours" is not a time zone; write an offset as INTERVAL '6 hours'
SELECT * FROM TUMBLE(r, ts, '1 month 1 day');
> ERROR 0A000: mixing months with days or hours in a window's size and slide is not supported
SELECT * FROM HOP(r, ts, '1 day', '1 month');
> ERROR 0A000: mixing months with days or hours in a window's size and slide is not supported
SELECT * FROM HOP(r, ts, '2 months', '3 months');
> ERROR 22023: in a time zone or in months, a window's size must be a multiple of its slide
SELECT * FROM HOP(r, ts, '1 day', '36 hours', zone => 'Europe/Berlin');
> ERROR 22023: in a time zone or in months, a window's size must be a multiple of its slide
SELECT * FROM TUMBLE(r, ts, '1 day', INTERVAL '1 month');
> ERROR 0A000: an offset in months for a window of fixed length is not supported
SELECT * FROM TUMBLE(r, ts, '-1 month');
> ERROR 22023: a window's size and slide must be positive
SELECT * FROM TUMBLE(r, ts, '100000000 years');
> ERROR 22023: a window's size, slide and offset are limited to 3660 days
SELECT * FROM TUMBLE(r, ts, '1 month', INTERVAL '-2000000000 days');
> ERROR 22023: a window's size, slide and offset are limited to 3660 days
SELECT * FROM TUMBLE(r, ts, '1 day', "offset" => NULL);
> ERROR 22004: the offset of a window must not be null
