-- AND guards from left to right, wherever the planner would like its terms. PostgreSQL does not promise that.
CREATE TABLE readings (id int, ts timestamptz, value text, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 4);
> CREATE TABLE
INSERT INTO readings SELECT g % 10, timestamptz '2025-01-01' + g * interval '1 min', CASE WHEN g % 10 < 5 THEN g::text ELSE 'open' END FROM generate_series(1, 100) g;
> INSERT 0 100
CREATE TABLE meters (id int PRIMARY KEY, is_number boolean);
> CREATE TABLE
INSERT INTO meters SELECT g, g < 5 FROM generate_series(0, 9) g;
> INSERT 0 10
CREATE VIEW numeric_meters AS SELECT id FROM meters WHERE is_number;
> CREATE VIEW

SELECT count(*) FROM readings JOIN meters USING (id) WHERE is_number AND value::int > 50;
> 25
SELECT count(*) FROM readings r, numeric_meters m WHERE r.id = m.id AND value::int > 50;
> 25
SELECT count(*) FROM readings r LEFT JOIN meters m USING (id) WHERE is_number AND value::int > 50;
> 25
SELECT count(*) FROM meters m LEFT JOIN readings r USING (id) WHERE is_number AND value::int > 50;
> 25
SELECT count(r.id) FROM meters m LEFT JOIN readings r ON r.id = m.id AND is_number AND value::int > 50;
> 25
SELECT count(*) FROM readings r JOIN meters m USING (id) WHERE value <> '100' AND value <> 'open' AND r.id > 0 AND 4 / m.id > 1;
> 20
SELECT count(*) FROM readings WHERE id IN (TABLE numeric_meters) AND value::int > 50;
> 25
SELECT count(*) FROM readings r WHERE EXISTS (SELECT FROM meters m WHERE m.id = r.id AND is_number) AND value::int > 50;
> 25
SELECT count(*) FROM readings r JOIN meters m ON r.id IN (TABLE numeric_meters) AND value::int = m.id;
> 4
SELECT count(*) FROM (SELECT id FROM readings GROUP BY id HAVING min(id) > 0 AND 100 / id > 20) g;
> 4
SELECT count(*) FROM (SELECT id, min(id) OVER (PARTITION BY id) AS least FROM readings) w WHERE least > 0 AND 100 / id > 20;
> 40
SELECT count(*) FROM TUMBLE(readings, ts, '5 minutes') WHERE extract(minute FROM window_start) % 10 = 0 AND value::int > 50;
> 25
SELECT (SELECT count(*) FROM readings r JOIN meters m USING (id) WHERE is_number AND value::int > 50 AND r.id = o.id) FROM meters o WHERE id = 1;
> 5

-- Equalities, which become keys.
SELECT count(m.id) FROM readings r LEFT JOIN meters m ON r.id <> 0 AND 9 / r.id = m.id;
> 90
SELECT count(m.id + r.id) FROM readings r FULL JOIN meters m ON m.id <> 0 AND r.id = 9 / m.id;
> 90
SELECT count(*) FROM readings r JOIN numeric_meters m ON r.id = m.id AND value::int = m.id;
> 4
SELECT count(*) FROM readings r JOIN meters m ON r.id = m.id AND r.id > 0 AND r.id = 9 / m.id;
> 10
SELECT count(*) FROM readings r, meters n, numeric_meters m WHERE r.id = m.id AND value::int = n.id;
> 4
SELECT count(*) FROM readings r WHERE EXISTS (SELECT FROM numeric_meters m WHERE m.id = r.id AND m.id = value::int);
> 4
SELECT sum((SELECT count(*) FROM numeric_meters m WHERE m.id = r.id AND m.id = value::int)) FROM readings r;
> 4

-- What gets past the guard still fails.
SELECT count(*) FROM readings JOIN meters USING (id) WHERE NOT is_number AND value::int > 50;
> ERROR 22P02: invalid input syntax for type integer: "open"
SELECT count(*) FROM readings r JOIN meters m ON r.id = m.id AND value::int = m.id;
> ERROR 22P02: invalid input syntax for type integer: "open"

-- A key's error needs a pair of rows that passes the guards.
SELECT count(*) FROM meters m JOIN readings r ON m.id > 9 AND m.id = value::int;
> 0
SELECT count(*) FROM readings a JOIN (SELECT DISTINCT value FROM readings) b ON a.id > 9 AND a.id = b.value::int;
> 0
SELECT count(m.id) FROM readings r LEFT JOIN meters m ON m.id > 9 AND m.id = value::int;
> 0
SELECT count(*) FROM meters m FULL JOIN readings r ON m.id > 9 AND m.id = value::int;
> 110
SELECT count(*) FROM meters m JOIN readings r ON m.id > 8 AND m.id = value::int;
> ERROR 22P02: invalid input syntax for type integer: "open"
SELECT count(*) FROM readings r JOIN meters m ON r.id = m.id AND r.id + m.id < 2 AND r.id + 2147483645 = m.id + 2147483645;
> 10
