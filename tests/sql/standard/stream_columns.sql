-- DEFAULT and varchar(n) in a stream table.
CREATE TABLE m (id varchar(3), ts timestamptz, kw numeric(4,1) NOT NULL DEFAULT 1.26, code varchar(2) DEFAULT 'o' || 'k',
  PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 2);
> CREATE TABLE
INSERT INTO m VALUES ('a', '2025-06-01Z'), ('é€😀  ', '2025-06-01Z');
> INSERT 0 2
INSERT INTO m VALUES ('b', '2025-06-01Z', DEFAULT, NULL), ('ccc', '2025-06-01Z', 2, DEFAULT);
> INSERT 0 2
INSERT INTO m (ts, id, code) SELECT ts, 'd', 12 FROM m WHERE id = 'a';
> INSERT 0 1
INSERT INTO m VALUES ('long', '2025-06-01Z');
> ERROR 22001: value too long for type character varying(3)
INSERT INTO m VALUES ('e', '2025-06-01Z', NULL);
> ERROR 23502: null value in column "kw" of relation "m" violates not-null constraint
SELECT id, kw, code FROM m ORDER BY 1;
> a | 1.3 | ok
> b | 1.3 | NULL
> ccc | 2.0 | ok
> d | 1.3 | 12
> é€😀 | 1.3 | ok
-- A key is compared as it would be stored.
INSERT INTO m VALUES ('ccc ', '2025-06-01Z') ON CONFLICT DO NOTHING;
> INSERT 0 0
INSERT INTO m VALUES ('ccc ', '2025-06-01Z', 7, 'x') ON CONFLICT (id, ts) DO UPDATE SET kw = DEFAULT, code = excluded.code || 'y ';
> INSERT 0 1
INSERT INTO m VALUES ('ccc ', '2025-06-01Z'), ('ccc', '2025-06-01Z') ON CONFLICT (id, ts) DO UPDATE SET kw = 9;
> ERROR 21000: ON CONFLICT DO UPDATE command cannot affect row a second time
INSERT INTO m VALUES ('ccc', '2025-06-01Z') ON CONFLICT (id, ts) DO UPDATE SET code = m.id;
> ERROR 22001: value too long for type character varying(2)
UPDATE m SET code = id;
> ERROR 22001: value too long for type character varying(2)
UPDATE m SET code = id || 'z  ' WHERE id = 'a';
> UPDATE 1
UPDATE m SET code = DEFAULT WHERE id = 'b';
> UPDATE 1
ALTER TABLE m ADD COLUMN phase varchar(1);
> ALTER TABLE
UPDATE m SET phase = code;
> ERROR 22001: value too long for type character varying(1)
UPDATE m SET phase = id WHERE length(id) = 1;
> UPDATE 3
DELETE FROM m WHERE id = 'd';
> DELETE 1
SELECT id, kw, code, phase FROM m ORDER BY 1;
> a | 1.3 | az | a
> b | 1.3 | ok | b
> ccc | 1.3 | xy | NULL
> é€😀 | 1.3 | ok | NULL
