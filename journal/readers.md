# Records are cut first, and parsed a column at a time

**Problem.** Seven syntaxes must agree on limits, errors and the open column, and parse a ten-column record in about 250 ns.

**Choice.** A syntax only cuts text into fields (`Splitter`). One class, `Cells`, parses them column by column, so each inner loop sees one
type, and an invalid value costs nothing until it happens. JSON goes through simdjson one record at a time rather than as a stream of
documents, because a bad record must not take its neighbours with it.

**Measured**, in ns of CPU a `grid` record, best of five over 2 million, on a shared machine:

| | CSV | NDJSON | JSON array |
|---|--:|--:|--:|
| A whole megabyte cut, then parsed | 339 | 420 | 1,055 |
| Parsed every 64 records; an array's brackets sought 16 bytes at a time | 254 | 342 | 389 |

The first guess was that long column loops are best. They spent 30% of the time missing the cache, striding through 3 MB of fields. Comparing keys
without `memcmp` then took that call (8%) out of the profile, but the machine was too busy to show it in the total. What is left is flat: no function
has more than a fifth.

**Plain input has readers of its own.** A flat profile meant that the cost was the generality: a call, a trim and a branch on each byte, for every value. So the
usual line, the usual flat object and the usual spelling of each type are now read first, with masks and multiplications, and anything else falls through to the
general code, which alone decides what is an error. A timestamp reuses its predecessor's minute, and a short string its code. Best of seven over 965,000
records, old and new in turn, at a host load near 70:

| ns a record | CSV | `COPY` CSV | NDJSON |
|---|--:|--:|--:|
| General readers alone | 230 | 223 | 278 |
| Plain readers first | 113 | 99 | 210 |

Two readers for one syntax can disagree, so tests feed both the same near misses.

**What is not guessed.** Of 172 respellings of three small files, two silently gave other rows. A space after each separator is now understood. The
other stays: in a file that quotes everything, `""` in a text column is the empty string, as in PostgreSQL. Two that were refused are common enough
to accept: `101.0` for an integer, and `NaN` in JSON. Decimal commas are refused, since `1,234` has two meanings.

**Fuzzing** checks that cutting the input anywhere changes nothing. Within a minute it found a header with a stray quote, for which the choice
of separator depended on how much of the file had arrived.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Formats

A zstd frame may have a window of 32 MiB. To check a checksum first, a file is read twice, and a pipe or an HTTP body waits in a temporary file. A `numeric` or `jsonb` number such as `1e100000` is stored with all its digits: a record is invalid if that doubles its values and adds over 256 KiB more. Towards its 1 MiB count its texts, `jsonb` without the spaces after commas and colons, and `numeric` without a precision.
A record is also too long if its JSON has over 1.125 MiB outside its strings, apart from spaces, or if its CSV row has over 65,535 fields. Both are refused before they are parsed.

### Fields of the open column

A field that was saved in the open column is the same as its value in a
column added since, as the load that sends it again reads it. A restatement moves such a field to its column, unless the column rejects it, or the record was set aside
before 0.4.0 and the value depends on a zone, date order, decimal mark, format or spelling of a number that is not known.
