# Searching components

Harness figures are from one thread with one partition of the full fleet (470,000 meters, 14 million rows a bucket), on a host at a load of
70 to 90 on 32 cores. Only ratios above about 1.5 mean anything.

## The two problems

Under overload, feeds drift apart, components get written ahead of the watermark, and each new record of every slower feed was
looked for on disk: 67 million searches for 72 million records. And merged records that were sent again cost 5 µs each, against 0.7 for a new one.

The second was put down to comparing row by row, and to a small cache. The harness showed something worse. A resend comes in order of time, and a
merged component is in order of key, so a few thousand rows touch every block. A search therefore costs a reading of the whole component (57 ms at full
size), whatever it seeks: 47 µs a row for 1,000 rows, 13 for 10,000. No comparison is quick enough to mend that.

## Aids are made when they have been paid for

A component counts the keys that are looked up in its blocks. When they outnumber its blocks, reading it whole would have been no dearer, so it is read to make
an aid. Eight sampled keys choose which: a filter if most are absent, an excerpt if most are there.

The plan had been to make a filter at each flush ahead of the watermark, and perhaps to store it. Making it on demand is less code and covers more.

| | at the flush | on demand |
|---|---|---|
| A held watermark, and no backlog | Memory for every component of the hold | Nothing |
| A backlog in order of time | The same | Filters for the few components that it is passing through |
| After a takeover or a restart | A stored filter, and so a new format, or none | The same as before it |
| A backfill into old or merged components | None | A filter |
| The first request for each component | No search | One search, and one reading of its keys |

The filter has 24 bits a key where 10 are usual. One false positive makes a whole request wait for a second beat, so at 0.1% half of all requests of
625 rows would. It goes by the identity hash, which admission has anyway. That has only 31 bits, so the row's time is mixed in.

## Excerpts

An excerpt is the rows of one stretch of time, still in order of key, in narrow columns. Its length is what a share of the cache can hold.

| ns a row | rows a search | before | after |
|---|--:|--:|--:|
| A merged component, all meters | 1,000 | 47,400 | 1,800 |
| | 10,000 | 12,900 | 890 |
| | 100,000 | 2,100 | 960 |
| One meter in 33 | 1,000 | 48,800 | 9,900 |
| | 10,000 | 13,400 | 4,400 |
| Flushed components, all meters | 1,000 | 2,200 | 350 |
| | 10,000 | 740 | 510 |

On three real nodes with a million meters, `millrace feed` sent 7 million merged records again. They took 3,360 ns of server CPU each before, and 820 after. A new
record took about 780 in the same run.

**A resend of few keys from a large component is still slow,** since 32 rows in 33 of each excerpt are never asked for. An excerpt by key would suit it, but
the keys are not known until they have all been sent once. With components an eighth as large it takes 2 µs.

Row-by-row comparison turned out to be a fifth of what is left, so `compare_records` now judges every match, and the separate comparison by columns is gone.
So is the cache of decoded columns other than keys, which a resend only churned.

## Keeping components narrow

A bucket that the watermark has not passed is not merged, since a merged component needs a filter 60 times as large. A watermark can stand still for good, so
that holds for only 256 components. Unsettled strays are cut by time into about four components. One for each period would be up to 44 small files, at about a
millisecond each on three replicas; with filters the width matters little. Neither was timed by itself.
