# Reading and printing values

Answers have to be PostgreSQL's to the last character, and text feeds parse ten values a record.

**Timestamps.** A general parser that takes every usual spelling costs 214 ns. A fixed-position path for ISO 8601 comes first and costs
23 ns; it gives up on anything unusual rather than deciding. Unless a date order is given, dates with the year last
(`03/04/2027`) are refused even where only one reading is possible, since otherwise a file would be accepted for part of each month.

**PostgreSQL's tokens.** The first parsers of dates and intervals read left to right and took whatever made sense. So they gave
`1 30 minutes` a meaning (a day and a half hour) and read `2026-25-Jan`. Patching each case would not have converged, because what
PostgreSQL accepts follows from how it cuts the text and from reading intervals backwards. Both parsers now share that cut
(`time_tokens.cpp`) and track which parts were given. We drew 12,000 timestamps under three date orders, 6,000 intervals and 8,000
templates, mostly malformed, and compared. The first run found one real mistake: in `Sept 12-13` the month's name does not steer the
numbers of the next token. What still differs is text that PostgreSQL accepts by accident (`epoch pm`, `T990000`, 31 February without a
year), which we refuse; a few orders of tokens that it refuses and that have one reading (`SGT 2026-02-02`, a weekday given twice); and its
loss of the half day in `01:30 1.5 days`, which we do not copy. The new parser at first took 1.6 times the old one's CPU, for dates and for timestamps
that end in `UTC`. Looking up abbreviations before other words, and sparing numeric dates the search for a month's name, brought that to 1.0 and 1.1.

**Zones in stored views.** `AT TIME ZONE 'CET'` had to change from the zone to the abbreviation, but a stored view must keep its
finals. Changing the lookup would have changed them, and a second set of functions would have been code only for old views. Instead the
lookup of names stays as it was, and a new call first turns what the user wrote into such a name (`<+01>-01`), which folds away for a constant.
POSIX rules for summer time are refused: Abseil can load them only through a hook in an internal namespace, whose cache users could grow.

**Floats.** `std::to_chars` gives the shortest digits, but PostgreSQL never prints a decimal that lies exactly halfway between two values:
`1e23` comes out as `9.999999999999999e+22`. That can only happen for large whole numbers, so only those are tested and printed again with
more digits. 40,000 random values agreed with PostgreSQL 15. The other cases from that comparison are in `src/format/tests/values.txt`.

**jsonb** uses simdjson's on-demand interface, because its tree turns numbers into doubles and jsonb keeps every digit.

**Window bounds** were 40% of the time to print a view's rows, so a row copies a timestamp that equals the one above it.

Nanoseconds for one value, best of nine loops over the same text, on a busy machine:

| | parse and append | print as JSON |
|---|---|---|
| 12-digit bigint | 14 | 16 |
| numeric(9,3) | 14 | 17 |
| double precision | 24 | 71 |
| timestamptz | 23 | 57 |
| 8 bytes of text | 7 | 7 |
