-- sum by feeder
SELECT feeder_id, sum(load_kw) FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- by hour and district
SELECT date_trunc('hour', ts), district_id, sum(load_kw) FROM readings GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- by hour and feeder
SELECT date_trunc('hour', ts), feeder_id, sum(load_kw) FROM readings GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- by local day and district
SELECT date_trunc('day', ts, 'Europe/Berlin'), district_id, avg(voltage), max(load_kw) FROM readings
  GROUP BY 1, 2 ORDER BY 1, 2;
-- top meters
SELECT meter_id, sum(load_kw) FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- latest per meter
SELECT count(*), sum(load_kw) FROM (SELECT DISTINCT ON (meter_id) load_kw FROM readings ORDER BY meter_id, ts DESC) latest;
-- max(ts)
SELECT max(ts) FROM readings;
-- cost by region
SELECT region, sum(load_kw * price) FROM readings JOIN districts USING (district_id) GROUP BY 1 ORDER BY 1;
-- one district
SELECT count(*), sum(load_kw) FROM readings WHERE district_id = 7;
-- one feeder
SELECT count(*), sum(load_kw) FROM readings WHERE feeder_id = FEEDER;
-- tampering
SELECT district_id, count(*) FROM readings WHERE status = 'tamper' GROUP BY 1 ORDER BY 1;
-- a thousand meters
SELECT count(*), sum(load_kw) FROM readings WHERE meter_id IN (METERS);
-- low voltage
SELECT count(*), min(voltage) FROM readings WHERE voltage < 185;
-- top records
SELECT meter_id, ts, load_kw FROM readings WHERE load_kw IS NOT NULL ORDER BY load_kw DESC, meter_id, ts LIMIT 10;
-- one meter
SELECT count(*), sum(load_kw), max(voltage) FROM readings WHERE meter_id = METER;
