-- sales by country
SELECT country, count(*), sum(price * quantity) FROM orders GROUP BY 1 ORDER BY 1;
-- sales by quarter hour
SELECT extract(epoch FROM time_bucket(interval '15 minutes', ts))::bigint, sum(price) FROM orders GROUP BY 1 ORDER BY 1;
-- large orders
SELECT count(*), avg(weight) FROM orders WHERE quantity > 7 AND price > 250;
-- one product
SELECT count(*), sum(price) FROM orders WHERE product = 77777;
-- one shop
SELECT country, sum(price) FROM orders WHERE shop = 1234 GROUP BY 1 ORDER BY 1;
-- customers
SELECT count(DISTINCT customer) FROM orders;
-- customers by country
SELECT country, count(DISTINCT customer), sum(quantity) FROM orders GROUP BY 1 ORDER BY 1;
-- best customers
SELECT customer, sum(price) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- repeated purchases
SELECT customer, product, count(*) FROM orders GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- best pages
SELECT page, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- search of pages
SELECT count(*), min(page) FROM orders WHERE page LIKE '%sna%item=1%';
-- hosts
SELECT split_part(page, '/', 3), avg(length(page)) FROM orders GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 10;
-- coupons
SELECT coupon, count(*), avg(price) FROM orders WHERE coupon IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- dearest orders
SELECT shop, customer, page FROM orders ORDER BY price DESC, ts LIMIT 10;
-- first with a coupon
SELECT customer, coupon FROM orders WHERE coupon LIKE 'a%' ORDER BY ts LIMIT 10;
-- margin by category
SELECT category, avg(price / cost) FROM orders JOIN products USING (product) GROUP BY 1 ORDER BY 1;
-- median by country
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight) FROM orders GROUP BY 1 ORDER BY 1;
-- latest of each shop
SELECT sum(price) FROM (SELECT price, row_number() OVER (PARTITION BY shop ORDER BY ts DESC) AS n FROM orders) o WHERE n = 1;
-- returns within the hour
SELECT count(*) FROM orders a WHERE shop = 1234 AND EXISTS
  (SELECT 1 FROM orders b WHERE b.customer = a.customer AND b.ts > a.ts AND b.ts < a.ts + interval '1 hour');
-- rising prices
SELECT count(*) FROM (SELECT price - lag(price) OVER (PARTITION BY shop ORDER BY ts) AS step FROM orders) o WHERE step > 0;
