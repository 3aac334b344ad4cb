-- The queries of Nexmark that are views of rows, in PostgreSQL's dialect. See journal/row-views.md.
CREATE TABLE bid (auction bigint, bidder bigint, price bigint, channel text, url text, at timestamptz, extra text, PRIMARY KEY (auction, bidder, at)) WITH (event_time = 'at');
> CREATE TABLE
CREATE TABLE auction (id bigint, at timestamptz, item text, seller bigint, category bigint, PRIMARY KEY (id, at)) WITH (event_time = 'at');
> CREATE TABLE
CREATE TABLE person (id bigint, at timestamptz, name text, city text, state text, PRIMARY KEY (id, at)) WITH (valid_from = 'at');
> CREATE TABLE
CREATE TABLE auction_since (id bigint, at timestamptz, item text, seller bigint, category bigint, PRIMARY KEY (id, at)) WITH (valid_from = 'at');
> CREATE TABLE
CREATE TABLE side_input (key bigint, at timestamptz, value text, PRIMARY KEY (key, at)) WITH (valid_from = 'at');
> CREATE TABLE
INSERT INTO person VALUES (7, '2025-01-01', 'Ada', 'Bend', 'OR'), (8, '2025-01-01', 'Bo', 'Kent', 'WA');
> INSERT 0 2
INSERT INTO auction VALUES (123, '2025-06-01', 'lamp', 7, 10), (124, '2025-06-01', 'desk', 8, 10), (125, '2025-06-01', 'pen', 7, 11);
> INSERT 0 3
INSERT INTO auction_since SELECT * FROM auction;
> INSERT 0 3
INSERT INTO side_input VALUES (123, '2025-01-01', 'known');
> INSERT 0 1
INSERT INTO bid VALUES (123, 1, 2000000, 'Apple', 'https://shop/a/b/c/item', '2025-06-01 09:30', 'cc'),
  (125, 2, 500, 'radio', 'https://shop/d/e/f/item?q=1&channel_id=42', '2025-06-01 21:00', ''), (124, 2, 600, 'radio', 'https://shop/', '2025-06-01 21:00', '');
> INSERT 0 3

-- These stand as they are written.
CREATE MATERIALIZED VIEW q0 AS SELECT auction, bidder, price, at, extra FROM bid;
> CREATE MATERIALIZED VIEW
SELECT * FROM q0 ORDER BY 1;
> 123 | 1 | 2000000 | 2025-06-01 09:30:00+00 | cc | provisional
> 124 | 2 | 600 | 2025-06-01 21:00:00+00 |  | provisional
> 125 | 2 | 500 | 2025-06-01 21:00:00+00 |  | provisional
CREATE MATERIALIZED VIEW q1 AS SELECT auction, bidder, 0.908 * price AS price, at, extra FROM bid;
> CREATE MATERIALIZED VIEW
SELECT * FROM q1 ORDER BY 1;
> 123 | 1 | 1816000.000 | 2025-06-01 09:30:00+00 | cc | provisional
> 124 | 2 | 544.800 | 2025-06-01 21:00:00+00 |  | provisional
> 125 | 2 | 454.000 | 2025-06-01 21:00:00+00 |  | provisional
CREATE MATERIALIZED VIEW q10 AS SELECT auction, bidder, price, at, extra, to_char(at, 'YYYY-MM-DD') AS day, to_char(at, 'HH24:MI') AS minute FROM bid;
> CREATE MATERIALIZED VIEW
SELECT * FROM q10 ORDER BY 1;
> 123 | 1 | 2000000 | 2025-06-01 09:30:00+00 | cc | 2025-06-01 | 09:30 | provisional
> 124 | 2 | 600 | 2025-06-01 21:00:00+00 |  | 2025-06-01 | 21:00 | provisional
> 125 | 2 | 500 | 2025-06-01 21:00:00+00 |  | 2025-06-01 | 21:00 | provisional
CREATE MATERIALIZED VIEW q13 AS SELECT auction, bidder, price, b.at, value FROM bid b JOIN AS_OF(side_input, b.at) ON mod(auction, 10000) = key;
> CREATE MATERIALIZED VIEW
SELECT * FROM q13 ORDER BY 1;
> 123 | 1 | 2000000 | 2025-06-01 09:30:00+00 | known | provisional
CREATE MATERIALIZED VIEW q14 AS SELECT auction, bidder, 0.908 * price AS price,
  CASE WHEN extract(hour FROM at) BETWEEN 8 AND 18 THEN 'day' WHEN extract(hour FROM at) NOT BETWEEN 7 AND 19 THEN 'night' ELSE 'other' END AS kind,
  at, extra, regexp_count(extra, 'c') AS cs FROM bid WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000;
> CREATE MATERIALIZED VIEW
SELECT * FROM q14 ORDER BY 1;
> 123 | 1 | 1816000.000 | day | 2025-06-01 09:30:00+00 | cc | 2 | provisional

-- These must show more of the primary key.
CREATE MATERIALIZED VIEW q2 AS SELECT auction, price FROM bid WHERE mod(auction, 123) = 0;
> ERROR 0A000: a materialized view without GROUP BY must show the primary key of its table, (auction, bidder, at), which tells its rows apart; add bidder, at to its select list
CREATE MATERIALIZED VIEW q2 AS SELECT auction, price, bidder, at FROM bid WHERE mod(auction, 123) = 0;
> CREATE MATERIALIZED VIEW
SELECT * FROM q2;
> 123 | 2000000 | 1 | 2025-06-01 09:30:00+00 | provisional
CREATE MATERIALIZED VIEW q21 AS SELECT auction, bidder, price, channel, at,
  CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' ELSE substring(url FROM '(?:&|^)channel_id=([^&]*)') END AS channel_id
  FROM bid WHERE url ~ '(&|^)channel_id=' OR lower(channel) IN ('apple', 'google');
> CREATE MATERIALIZED VIEW
SELECT * FROM q21 ORDER BY 1;
> 123 | 1 | 2000000 | Apple | 2025-06-01 09:30:00+00 | 0 | provisional
> 125 | 2 | 500 | radio | 2025-06-01 21:00:00+00 | 42 | provisional
CREATE MATERIALIZED VIEW q22 AS SELECT auction, bidder, price, channel, at, split_part(url, '/', 4) AS dir1, split_part(url, '/', 5) AS dir2 FROM bid;
> CREATE MATERIALIZED VIEW
SELECT * FROM q22 ORDER BY 1;
> 123 | 1 | 2000000 | Apple | 2025-06-01 09:30:00+00 | a | b | provisional
> 124 | 2 | 600 | radio | 2025-06-01 21:00:00+00 |  |  | provisional
> 125 | 2 | 500 | radio | 2025-06-01 21:00:00+00 | d | e | provisional

-- These join two streams, of which one must be a dimension.
CREATE MATERIALIZED VIEW q3 AS SELECT name, city, state, a.id, a.at FROM auction a JOIN AS_OF(person, a.at) p ON seller = p.id WHERE category = 10 AND state IN ('OR', 'ID', 'CA');
> CREATE MATERIALIZED VIEW
SELECT * FROM q3;
> Ada | Bend | OR | 123 | 2025-06-01 00:00:00+00 | provisional
CREATE MATERIALIZED VIEW q20 AS SELECT auction, bidder, price, b.at, item, a.at AS opened, seller FROM bid b JOIN AS_OF(auction_since, b.at) a ON auction = id WHERE category = 10;
> CREATE MATERIALIZED VIEW
SELECT * FROM q20 ORDER BY 1;
> 123 | 1 | 2000000 | 2025-06-01 09:30:00+00 | lamp | 2025-06-01 00:00:00+00 | 7 | provisional
> 124 | 2 | 600 | 2025-06-01 21:00:00+00 | desk | 2025-06-01 00:00:00+00 | 8 | provisional
