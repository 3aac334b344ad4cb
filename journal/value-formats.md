# Reading and printing values

Answers have to be PostgreSQL's to the last character, and text feeds parse ten values a record.

**Timestamps.** A general parser that takes every usual spelling costs 214 ns. A fixed-position path for ISO 8601 comes first and costs
23 ns; it gives up on anything unusual rather than deciding. Dates with the year last (`03/04/2027`) are refused even where only one
reading is possible, since otherwise a file would be accepted for part of each month.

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
