-- Window functions and their frames.
\ir fixture.sql

SELECT id, row_number() OVER w, kw - lag(kw) OVER w, lead(note, 1, '-') OVER w, sum(kw) OVER w
  FROM r WINDOW w AS (PARTITION BY id ORDER BY ts) ORDER BY id, ts;
> 1 | 1 | NULL | b | 1.500
> 1 | 2 | 1.000 | NULL | 4.000
> 1 | 3 | NULL | - | 4.000
> 2 | 1 | NULL | a | 7.000
> 2 | 2 | -8.250 | - | 5.750
> 3 | 1 | NULL | - | 4.000
> 4 | 1 | NULL | - | 2.500
SELECT kw, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, count(*) OVER w
  FROM r WINDOW w AS (ORDER BY kw) ORDER BY kw;
> -1.250 | 1 | 1 | 0 | 0.14285714285714285 | 1
> 1.500 | 2 | 2 | 0.16666666666666666 | 0.2857142857142857 | 2
> 2.500 | 3 | 3 | 0.3333333333333333 | 0.5714285714285714 | 4
> 2.500 | 3 | 3 | 0.3333333333333333 | 0.5714285714285714 | 4
> 4.000 | 5 | 4 | 0.6666666666666666 | 0.7142857142857143 | 5
> 7.000 | 6 | 5 | 0.8333333333333334 | 0.8571428571428571 | 6
> NULL | 7 | 6 | 1 | 1 | 7
SELECT ntile(3) OVER w, max(kw) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING),
    nth_value(id, 2) OVER w, last_value(id) OVER (w ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING)
  FROM r WINDOW w AS (ORDER BY ts) ORDER BY ts;
> 1 | 7.000 | NULL | 3
> 1 | 7.000 | 2 | 2
> 1 | 7.000 | 2 | 1
> 2 | 4.000 | 2 | 4
> 2 | 4.000 | 2 | 4
> 3 | 2.500 | 2 | NULL
> 3 | 2.500 | 2 | NULL
SELECT avg(kw) OVER (ORDER BY ts RANGE '30 seconds' PRECEDING),
    count(*) OVER (ORDER BY site DESC RANGE BETWEEN 10 PRECEDING AND 5 FOLLOWING),
    count(*) OVER (ORDER BY site GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING)
  FROM r ORDER BY ts;
> 1.50000000000000000000 | 5 | 5
> 4.2500000000000000 | 5 | 5
> 3.6666666666666667 | 5 | 5
> 3.7500000000000000 | 1 | 1
> 1.7500000000000000 | 1 | 2
> -1.25000000000000000000 | 5 | 5
> 2.5000000000000000 | 1 | 2
SELECT site, sum(count(*)) OVER (), rank() OVER (ORDER BY sum(kw) DESC) FROM r GROUP BY site ORDER BY site;
> 10 | 7 | 1
> 20 | 7 | 4
> 40 | 7 | 3
> NULL | 7 | 2
SELECT id, kw FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY ts DESC) AS n FROM r) newest
  WHERE n = 1 AND kw > 0 ORDER BY id;
> 3 | 4.000
> 4 | 2.500

SELECT id FROM r WHERE rank() OVER () = 1;
> ERROR 42P20: window functions are not allowed in WHERE
SELECT rank() OVER w FROM r;
> ERROR 42704: window "w" does not exist
SELECT sum(kw) OVER (ROWS -1 PRECEDING) FROM r;
> ERROR 22013: frame offset must not be negative

-- A frame's edge never steps back, though a month before each of these midnights is 28 February.
SELECT count(*) OVER (ORDER BY t RANGE '1 month' PRECEDING) FROM generate_series(timestamp '2021-02-28', '2021-03-30', '12 hours') t ORDER BY t OFFSET 57;
> 57
> 58
> 59
> 60
