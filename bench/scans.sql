-- sum by feeder
SELECT feeder_id, sum(load_kw) FROM readings GROUP BY feeder_id ORDER BY 2 DESC, 1 LIMIT 10;
-- filtered count
SELECT count(*) FROM readings WHERE voltage < 228 AND load_kw > 1;
-- hourly by district
SELECT date_trunc('hour', ts), district_id, sum(load_kw) FROM readings GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- top meters
SELECT meter_id, sum(load_kw) FROM readings GROUP BY meter_id ORDER BY 2 DESC, 1 LIMIT 10;
-- totals
SELECT count(load_kw), sum(load_kw), min(voltage), max(voltage) FROM readings;
-- by two texts
SELECT tariff, status, count(*), round(avg(load_kw)::numeric(18,6), 3) FROM readings GROUP BY 1, 2 ORDER BY 1, 2;
-- text filter
SELECT substation_id, count(*) FROM readings WHERE status <> 'ok' AND tariff LIKE 's%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- distinct meters
SELECT district_id, count(DISTINCT meter_id) FROM readings WHERE load_kw > 2 GROUP BY 1 ORDER BY 1;
-- histogram
SELECT floor(voltage)::int, count(*) FROM readings WHERE voltage IS NOT NULL GROUP BY 1 ORDER BY 1;
-- peak records
SELECT meter_id, load_kw, voltage FROM readings WHERE load_kw IS NOT NULL ORDER BY load_kw DESC, meter_id, ts LIMIT 10;
-- join
SELECT region, sum(load_kw * price) FROM readings JOIN districts USING (district_id) GROUP BY 1 ORDER BY 1;
-- voltage spread
SELECT feeder_id, round(avg(voltage) * 100), round(stddev(voltage) * 100) FROM readings GROUP BY 1 ORDER BY 1 LIMIT 10;
-- latest per meter
SELECT count(*), sum(load_kw) FROM (SELECT DISTINCT ON (meter_id) load_kw FROM readings ORDER BY meter_id, ts DESC) latest;
-- steps in a district
SELECT max(step) FROM (SELECT load_kw - lag(load_kw) OVER (PARTITION BY meter_id ORDER BY ts) AS step
  FROM readings WHERE district_id = 7) steps;
-- moving sum in a district
SELECT max(total) FROM (SELECT sum(load_kw) OVER (PARTITION BY meter_id ORDER BY ts ROWS 44 PRECEDING) AS total
  FROM readings WHERE district_id = 7) totals;
-- one day
SELECT tariff, max(load_kw) FROM readings WHERE ts >= '2026-01-03' AND ts < '2026-01-04' GROUP BY 1 ORDER BY 1;
-- one meter
SELECT count(*), sum(load_kw), max(voltage) FROM readings WHERE meter_id = METER;
