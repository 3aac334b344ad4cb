-- UPDATE, DELETE and ON CONFLICT, on a stream table and on a reference table.
CREATE TABLE r (id int, ts timestamptz, kw numeric(6,1) NOT NULL, note text, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 3);
> CREATE TABLE
CREATE TABLE f (id int PRIMARY KEY, factor int);
> CREATE TABLE
INSERT INTO r SELECT i, '2025-12-31 10:00Z', i FROM generate_series(1, 6) i;
> INSERT 0 6
INSERT INTO f VALUES (1, 10), (2, 20), (2, 30) ON CONFLICT DO NOTHING;
> INSERT 0 2
INSERT INTO f AS old VALUES (1, 5), (2, 25), (3, 1) ON CONFLICT (id) DO UPDATE SET factor = old.factor + excluded.factor WHERE old.id > 1;
> INSERT 0 2
INSERT INTO f VALUES (3, 0) ON CONFLICT ON CONSTRAINT f_pkey DO UPDATE SET id = 2;
> ERROR 23505: duplicate key value violates the primary key of "f"
INSERT INTO f VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET id = 0;
> INSERT 0 1
INSERT INTO f VALUES (4, 0), (4, 1) ON CONFLICT (id) DO UPDATE SET factor = 0;
> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
SELECT * FROM f ORDER BY 1;
> 0 | 1
> 1 | 10
> 2 | 45
UPDATE r SET kw = kw * 10, note = 'scaled' WHERE id > 4;
> UPDATE 2
UPDATE r SET kw = kw WHERE id < 3;
> UPDATE 2
UPDATE r SET (note, kw) = (DEFAULT, kw + 1) WHERE id = 5;
> UPDATE 1
UPDATE r SET kw = kw * factor FROM f, generate_series(1, 2) twice WHERE f.id = r.id;
> UPDATE 2
WITH mean AS (SELECT avg(kw) AS kw FROM r) UPDATE r SET note = 'low' WHERE kw < (SELECT kw FROM mean);
> UPDATE 3
SELECT id, kw, note FROM r ORDER BY 1;
> 1 | 10.0 | low
> 2 | 90.0 | NULL
> 3 | 3.0 | low
> 4 | 4.0 | low
> 5 | 51.0 | NULL
> 6 | 60.0 | scaled
-- A statement that fails changes nothing.
UPDATE r SET kw = 1 / (id - 4);
> ERROR 22012: division by zero
UPDATE r SET kw = nullif(id, 3);
> ERROR 23502: null value in column "kw" of relation "r" violates not-null constraint
UPDATE r SET kw = 1, kw = 2;
> ERROR 42601: multiple assignments to same column "kw"
UPDATE r SET watts = 1;
> ERROR 42703: column "watts" does not exist
UPDATE r SET kw = sum(kw);
> ERROR 42803: aggregate functions are not allowed in UPDATE
INSERT INTO r VALUES (7, '2025-12-31 10:00Z', 1), (4, '2025-12-31 10:00Z', 0) ON CONFLICT (id, ts) DO UPDATE SET kw = 1 / excluded.kw;
> ERROR 22012: division by zero
INSERT INTO r VALUES (7, '2025-12-31 10:00Z', 1), (7, '2025-12-31 10:00Z', 2) ON CONFLICT (id, ts) DO UPDATE SET kw = 0;
> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 1) ON CONFLICT (id) DO NOTHING;
> ERROR 42P10: there is no unique or exclusion constraint matching the ON CONFLICT specification
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 1) ON CONFLICT ON CONSTRAINT other DO NOTHING;
> ERROR 42704: constraint "other" for table "r" does not exist
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 1) ON CONFLICT DO UPDATE SET kw = 0;
> ERROR 42601: ON CONFLICT DO UPDATE requires inference specification or constraint name
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 1) ON CONFLICT (id, ts) DO UPDATE SET kw = kw + 1;
> ERROR 42702: column reference "kw" is ambiguous
SELECT count(*), sum(kw) FROM r;
> 6 | 218.0
INSERT INTO r SELECT i, '2025-12-31 10:00Z', 100 FROM generate_series(4, 8) i
  ON CONFLICT (ts, id) DO UPDATE SET kw = r.kw + excluded.kw WHERE r.note IS NOT NULL;
> INSERT 0 4
INSERT INTO r VALUES (8, '2025-12-31 10:00Z', 0), (9, '2025-12-31 10:00Z', 9), (9, '2025-12-31 10:00Z', 0) ON CONFLICT DO NOTHING;
> INSERT 0 1
DELETE FROM r USING f WHERE f.id = r.id AND factor > 1;
> DELETE 2
DELETE FROM r WHERE id <= 3;
> DELETE 1
INSERT INTO r VALUES (1, '2025-12-31 10:00Z', 1);
> INSERT 0 1
INSERT INTO r VALUES (2, '2025-12-31 10:00Z', 2) ON CONFLICT DO NOTHING;
> INSERT 0 1
INSERT INTO r VALUES (3, '2025-12-31 10:00Z', 3) ON CONFLICT (id, ts) DO UPDATE SET kw = 0;
> INSERT 0 1
SELECT id, kw, note FROM r ORDER BY 1;
> 1 | 1.0 | NULL
> 2 | 2.0 | NULL
> 3 | 3.0 | NULL
> 4 | 104.0 | low
> 5 | 51.0 | NULL
> 6 | 160.0 | scaled
> 7 | 100.0 | NULL
> 8 | 100.0 | NULL
> 9 | 9.0 | NULL
DELETE FROM r;
> DELETE 9
SELECT count(*) FROM r;
> 0
