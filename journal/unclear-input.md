# Input that can be read in two ways

Half of 18 public meter exports were refused, and several kinds of damaged file were read wrongly without an error. The rule that came out of it: the
sender says what cannot be known, the error names the option, and nothing is guessed.

## A reply for rows that were not read

A 503 with an empty `unacknowledged` told senders that nothing needed sending again. Counting the unread rows takes the very memory whose lack caused
the error. Leaving the member out of a 503 still misleads a sender that reads a missing list as an empty one. Waiting without end hides the overload.
So such a reply is a plain 429, which no sender takes for success.

## Records that run together

After a stray quote, reading on at the next line would save the most. But if the quote was meant, the lines of somebody's note would become records. So the
load stops. Only invalid records are examined, and one is still set aside if its line breaks are all in text columns.

A spare empty field is either a separator at the end of every row, or a value cut in two. Going by the first row would save it wrongly if it were the damaged one, so the
narrowest of the first ten decides. A first row as wide as the header decides at once, so a live pipe does not wait.

## The hour that comes twice

| option | why not |
|---|---|
| PostgreSQL's rule, the later time | Loses the second reading as a duplicate or a conflict |
| An option for earlier or later | The same, in any file that has both |
| Refuse the hour | No year-long export would load |
| The first sight of a key is the earlier time | Wrong after a gap, for a file that starts within the hour, and for one that is newest first |
| **Each series switches where its time stops rising, if the input came from the day before** | Chosen at first, and [replaced](bugs/clients-12-repeated-line-in-the-hour.md) |

Files with the ends of intervals call the moment of the change 03:00, which is not ambiguous as a local time. Telling them from files that lack the second hour
would take looking ahead without bound, so the second 03:00 is an error. By then the first has been sent an hour late.

That left the file whose sender gives no zone at all: equal readings in the two hours passed as duplicates, with exit status 0. Refusing every time without a zone
would break each load that is in UTC. Refusing every repeated key would break exports that have true duplicates, and needs memory for the whole input. So only a key
that repeats in the three nights a year when most clocks go back is refused. Other input pays one test of the weekday for each 64 rows.

## Resends

Keys were already hashed and compared by value, so only the comparison of other columns changed. When a field has become a column, rewriting old records was
not an option, and refusing the `ALTER` would defeat the open column. Instead two records that differ get a second look, for fields that have only moved. The
leader does not know a load's zone, date order or decimal mark, so a moved field that needs those is still a conflict.

## Cost

Instructions for a record of four fields, by callgrind, over 20,000 records.

| | 0.2.0 | as first written | now |
|---|--:|--:|--:|
| CSV | 1,079 | 1,119 | 1,068 |
| NDJSON | 1,244 | 1,252 | 1,254 |
| CSV with two more fields for the open column | 6,701 | 6,838 | 6,183 |
| CSV in local time | | | 2,740 |
| The same, with `25.10.2026;02:30` in two fields and a decimal comma | | | 5,946 |

The new checks were not the cost. The look-ahead gave `cut_fields` a second caller, and it was no longer inlined. The open column's gain is from reusing one
buffer for each field's JSON. Repeated fields are found in the sort that `jsonb` needs anyway.

The 2.6 million rows of 100 meters over nine months in Berlin time, with both changes of the clocks, took `millrace feed` 1.5 s of CPU, against 0.4 s
for the same in UTC. Each file is all duplicates of the other.

For folding names, ICU would add 30 MB to the bundle. libidn was already there for passwords; its tables are those of Unicode 3.2.

## Four guesses that were withdrawn

The watching for repeated keys gave way to [stated zones](stated-zones.md). These went with it.

- **A compressed pipe** that had no checksum after 10 s was saved unchecked, and a damaged 911 was stored for 111, for good. Refusing it would drop what a live sender cannot send again.
  So it waits, and says after 3 s how to write a stream that need not.
- **A repeated hourly line** in the autumn night was saved as both passes. Refusing all equal pairs would refuse every idle meter in a file that is in the order of time. So an equal pair
  is taken only if other rows lie between the two, and some series with different values shows both passes.
- **The open column** could be exchanged or forgotten, after which a resend was a conflict. Comparing by any `jsonb` column had been tried, and answered `duplicate` to a different record.
  Now a table has one such column for life, open or closed. A table that closed it before 0.5.0 has forgotten which it was.
- **Dates.** Of 3,000 shuffled spellings and every abbreviation before a date, one kind was taken here and refused by PostgreSQL: an abbreviation of summer time, or of a changing offset, before a date with separators.
  It is refused in loads too. A flag for SQL alone would have had to pass through every helper that reads a loaded time again.
