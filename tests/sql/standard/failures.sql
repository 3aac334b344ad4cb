-- A WITH query that fails part of the way fails for each of its mentions.
CREATE TABLE readings (id int, ts timestamptz, feeder int, kw text, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 3);
> CREATE TABLE
INSERT INTO readings SELECT g, '2026-01-01', g % 5, CASE g WHEN 7 THEN 'n/a' ELSE g::text END FROM generate_series(1, 10) g;
> INSERT 0 10

-- On the node that the client talks to.
WITH c AS (SELECT feeder, sum(id) / sum(feeder) AS v FROM readings GROUP BY feeder)
  SELECT count(*) FROM c WHERE v >= (SELECT min(v) FROM c);
> ERROR 22012: division by zero
WITH c AS (SELECT 100 / (g - 9000) AS v FROM generate_series(1, 20000) g) SELECT count(*) FROM c WHERE v >= (SELECT min(v) FROM c);
> ERROR 22012: division by zero
WITH c AS MATERIALIZED (SELECT g, 100 / (g - 9) AS v FROM generate_series(1, 10) g)
  SELECT count(*) FROM readings WHERE id NOT IN (SELECT g FROM c);
> ERROR 22012: division by zero
WITH c AS MATERIALIZED (SELECT g, 100 / (g - 9) AS v FROM generate_series(1, 10) g)
  SELECT count(*) FROM readings WHERE NOT EXISTS (SELECT FROM c WHERE g = id);
> ERROR 22012: division by zero

-- On the partitions' leaders.
WITH c AS (SELECT DISTINCT feeder, kw::int AS v FROM readings) SELECT count(*) FROM c WHERE v >= (SELECT avg(v) FROM c);
> ERROR 22P02: invalid input syntax for type integer: "n/a"
WITH c AS (SELECT feeder, sum(kw::int) AS v FROM readings JOIN generate_series(1, 10) g ON g = id GROUP BY 1)
  SELECT count(*) FROM c WHERE v >= (SELECT avg(v) FROM c);
> ERROR 22P02: invalid input syntax for type integer: "n/a"

-- Unless no row needs it.
WITH c AS MATERIALIZED (SELECT kw::int AS v FROM readings)
  SELECT count(CASE WHEN id > 10 THEN (SELECT min(v) FROM c) + (SELECT max(v) FROM c) END) FROM readings;
> 0
