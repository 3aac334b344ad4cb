-- Time zones, the order of dates, templates, and the last digits of numbers.

-- Numbers count eastwards in make_timestamptz and TimeZone, and westwards in a zone's name.
SELECT make_timestamptz(2026, 2, 2, 9, 0, 0, z) FROM (VALUES ('-03'), ('+0530'), ('UTC+2'), ('MET')) v(z) ORDER BY 1;
> 2026-02-02 03:30:00+00
> 2026-02-02 08:00:00+00
> 2026-02-02 11:00:00+00
> 2026-02-02 12:00:00+00
SELECT make_timestamptz(2026, 2, 2, 9, 0, 0, '2');
> ERROR 22023: the numeric time zone "2" needs a sign
SELECT make_timestamptz(2026, 2, 2, 9, 0, 0, '+16');
> ERROR 22023: numeric time zone "+16" out of range
SELECT timestamptz '2026-02-02 12:00Z' AT TIME ZONE '+05:30', timestamptz '2026-02-02 12:00Z' AT TIME ZONE '+2';
> 2026-02-02 06:30:00 | 2026-02-02 10:00:00
SELECT timestamptz '2026-02-02 12:00Z' AT TIME ZONE INTERVAL '1 day';
> ERROR 22023: a time zone cannot contain months or days
SET TIME ZONE '+2';
> SET
SELECT timestamptz '2026-02-02 23:30Z', current_setting('TimeZone');
> 2026-02-03 01:30:00+02 | <+02>-02
SET TIME ZONE 5.5;
> SET
SELECT to_char(timestamptz '2026-02-02 23:30Z', 'HH24:MI TZ'), current_setting('TimeZone');
> 05:00 +05:30 | <+05:30>-05:30
SET TIME ZONE -7;
> SET
SELECT timestamptz '2026-02-02 23:30Z', current_setting('TimeZone');
> 2026-02-02 16:30:00-07 | <-07>+07
SET TIME ZONE INTERVAL '-03:30' HOUR TO MINUTE;
> SET
SELECT timestamptz '2026-02-02 23:30Z', current_setting('TimeZone');
> 2026-02-02 20:00:00-03:30 | <-03:30>+03:30
SET TIME ZONE '+05:30';
> SET
SELECT timestamptz '2026-02-02 23:30Z';
> 2026-02-02 18:00:00-05:30
SET TIME ZONE 'UTC+2';
> SET
SELECT to_char(timestamptz '2026-02-02 23:30Z', 'HH24:MI TZ');
> 21:30 UTC

-- CET has summer time as TimeZone, and nowhere else.
SET TIME ZONE 'CET';
> SET
SELECT timestamptz '2026-06-15 12:00Z', timestamptz '2026-06-15 12:00Z' AT TIME ZONE 'CET', timestamptz '2026-06-15 12:00 MET';
> 2026-06-15 14:00:00+02 | 2026-06-15 13:00:00 | 2026-06-15 13:00:00+02
SELECT date_trunc('day', timestamptz '2026-06-15 12:00Z'), date_trunc('day', timestamptz '2026-06-15 12:00Z', 'CET');
> 2026-06-15 00:00:00+02 | 2026-06-15 01:00:00+02
SET TIME ZONE 'UTC';
> SET
SELECT timestamp '2026-06-15 12:00' AT TIME ZONE z FROM (VALUES ('wet'), ('EET'), ('EAT'), ('SGT'), ('MSK')) v(z) ORDER BY 1;
> 2026-06-15 04:00:00+00
> 2026-06-15 09:00:00+00
> 2026-06-15 09:00:00+00
> 2026-06-15 10:00:00+00
> 2026-06-15 12:00:00+00
SELECT timestamptz '2026-02-02 09:00 SGT', timestamptz '1975-02-02 09:00 SGT', timestamptz '2026-02-02 09:00 NPT';
> 2026-02-02 01:00:00+00 | 1975-02-02 01:30:00+00 | 2026-02-02 03:15:00+00

SELECT date '12/25/2026', date '1-Jul-10', timestamp '02/03/26 1:00 pm';
> 2026-12-25 | 2010-07-01 | 2026-02-03 13:00:00
SELECT date '25.12.2026';
> ERROR 22008: date/time field value out of range: "25.12.2026"
SET DateStyle = 'ISO, DMY';
> SET
SELECT date '02/03/2026', timestamptz '25.12.2026 13:00', d::date, d::timestamp FROM (VALUES ('1/2/03')) v(d);
> 2026-03-02 | 2026-12-25 13:00:00+00 | 2003-02-01 | 2003-02-01 00:00:00
SET DateStyle = ISO;
> SET
SHOW DateStyle;
> ISO, DMY
SET DateStyle = YMD;
> SET
SELECT date '1/2/03', date '26-Jan-10';
> 2001-02-03 | 2026-01-10
SET DateStyle = 'DMY, MDY';
> ERROR 22023: invalid or unsupported value for parameter "DateStyle": "DMY, MDY"
RESET DateStyle;
> RESET
SELECT date '2026.033', date '2026-033', timestamp 'J2461074.5';
> 2026-02-02 | 2026-02-02 | 2026-02-02 12:00:00
SELECT date '2026-25-Jan';
> ERROR 22007: invalid input syntax for type date: "2026-25-Jan"
SELECT date '2026/02-03';
> ERROR 22007: invalid input syntax for type date: "2026/02-03"
SELECT date '5 Janu 2026';
> ERROR 22007: invalid input syntax for type date: "5 Janu 2026"

SELECT INTERVAL '1 30 minutes';
> ERROR 22007: invalid input syntax for type interval: "1 30 minutes"
SELECT INTERVAL '1 30';
> ERROR 22007: invalid input syntax for type interval: "1 30"
SELECT INTERVAL '1.5 seconds 3 ms';
> ERROR 22007: invalid input syntax for type interval: "1.5 seconds 3 ms"
SELECT INTERVAL '01:00 3 ms';
> ERROR 22007: invalid input syntax for type interval: "01:00 3 ms"
SELECT INTERVAL '5 ago';
> ERROR 22007: invalid input syntax for type interval: "5 ago"
SELECT INTERVAL '1 2 hours', INTERVAL '1 02:00', INTERVAL '1 day 30', INTERVAL '1 s 3 ms';
> 1 day 02:00:00 | 1 day 02:00:00 | 1 day 00:00:30 | 00:00:01.003

SELECT to_timestamp('20260202 9', 'YYYYMMDD HH24MI');
> ERROR 22007: invalid value "9" for "HH24"
SELECT to_date('2026223', 'YYYYMMDD'), to_date('2026-2', 'YYYY-MM-DD'), to_date('02 02 2026', 'DD DD YYYY');
> ERROR 22008: date/time field value out of range
SELECT to_date('26-0203', 'YYYYMMDD');
> ERROR 22007: invalid value "26-0203" for "YYYY"
SELECT to_date('02 03 2026-02', 'DD DD YYYY-MM');
> ERROR 22007: conflicting values for "DD" in the template
SELECT to_date('2026 03 Feb', 'YYYY MM Mon');
> ERROR 22007: conflicting values for "MON" in the template
SELECT to_timestamp('2000 -10', 'YYYY TZH'), to_timestamp('2000 -10', 'YYYY  TZH');
> 2000-01-01 10:00:00+00 | 1999-12-31 14:00:00+00
SELECT to_timestamp('2000 +16', 'YYYY TZH');
> ERROR 22009: time zone displacement out of range
SELECT to_timestamp('2026-02-02T09:05', 'YYYY-MM-DD"T"HH24:MI'), to_date('3rd März 2026', 'DDth "März" YYYY');
> 2026-02-02 09:05:00+00 | 2026-01-03
SELECT to_char(INTERVAL '95 minutes', 'HH24:MI'), to_char(INTERVAL '14 months 3 days 100:02:03.5', 'YYYY MM DD HH24 HH12 SS.MS');
> 01:35 | 0001 02 03 100 04 03.500

SELECT to_char(230.1::real, 'FM999.00000'), to_char(1234567::real, '9999999.99'), to_char(0.1::float8, 'FM0.0000000000000000');
> 230.100 |  1234567 | 0.10000000000000
SELECT date_part('second', timestamp '2026-02-02 10:10:01.118'), date_part('epoch', INTERVAL '1 day 1.118 s');
> 1.1179999999999999 | 86401.118
SELECT round(3e-2100, 2100) = 3e-2100, scale(round(1.5, 2500)), scale(trunc(1.5, 99999)), round(6e2500, -2501) = 1e2501;
> t | 2500 | 16383 | t
SELECT gcd(7.5, 5), lcm(1.5, 0.25), quote_literal(5), age(current_date::timestamp);
> 2.5 | 1.50 | '5' | 00:00:00
SELECT width_bucket(0.3::float8, 0, 0.9, 3), width_bucket(0.6::float8, 0, 0.9, 3);
> 2 | 3
