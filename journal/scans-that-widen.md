# A scan widens once it proves dear

## The problem

[Dividing scans](scans-on-followers.md) made some take 3.7 times the CPU of 0.4.0. Lanes and followers were chosen by the number of records.
But indexes, summaries and a top-N's cutoff may spare nearly all of those. Twelve lanes then woke for a millisecond's work,
and each made its own groups or found its own cutoff. No profile had tombstone checks among its dearest functions.

## Options

| option | verdict |
|---|---|
| Estimate from the indexes | Not built. They know neither the cutoff nor what an expression costs |
| Add a lane for each 12 ms that has been spent | Built for followers, which do not know how much is left |
| Start one lane, and after 2 ms judge the rest by the portions that it has taken | Built for leaders. Each lane should get 12 ms of work |
| Keep jobs long on a busy node | Removed. Twenty analysts' queries took 188 ms of CPU with it and the other changes, and 185 before |

A leader asks its followers once its own lanes are too few, or its jobs are waiting. An eighth of a job's elapsed time counts as work, so cold scans widen too.
The price is that a scan of middle size may take about 14 ms, however many cores are idle.

Widening alone left a filtered count at 77 ms against 59. A follower asked for each of its portions, and there were 96 in all. Now such a scan has 24.

By hour and feeder, a quarter of the time went to hashing and growing the table of groups. Hours are 3.6 billion microseconds apart, so their range ruled out an array.
The table now counts each key column in its values' common step.

## Figures

These are eight hours of one partition, 67 million records, with the questions of `bench/week.sql`. Three nodes shared four cores of an overloaded machine.
Each cell is the median milliseconds of CPU, of three to six runs. One program's medians differed by up to half between sittings. The last column still had the longer jobs.

| question | 0.4.0 | before | after |
|---|--:|--:|--:|
| Tampering | 55 | 71 | 51 |
| Low voltage | 0.9 | 2.7 | 0.8 |
| Top records | 8.1 | 30 | 9.9 |
| One meter | 1.1 | 1.3 | 1.5 |
| Sum by feeder, from summaries like all below | 82 | 21 | 7.1 |
| By hour and district | 164 | 14 | 8.2 |
| By hour and feeder | 218 | 53 | 19 |
| By local day and district | 259 | 20 | 13 |
| Top meters | 98 | 19 | 12 |
| Latest per meter | 145 | 31 | 19 |
| Cost by region | 169 | 17 | 10 |
| One district | 53 | 6.7 | 3.5 |

So summaries take 8 to 20 times less CPU here, and the aim is 30.

`bench/scans.py` ran on 30 million records, before portions were made larger. Its mean ratio to DuckDB was 3.15, and 3.17 for 0.4.0.
Both were slower than DuckDB for distinct meters (0.87 and 0.85) and for one meter (0.58 and 0.72).

## Wrong guesses, and what is open

We blamed [trials that are thrown away](cheap-queries-first.md) for the analysts' lower throughput. But a query took the same CPU with 20 sessions as with 16, which need no trial.

That throughput is not mended. In three sittings, twenty sessions finished 8.3, 8.2 and 14.2 queries a second, against 10.5, 10.4 and 17.8 just before, and 9.8, 7.6 and 17.4 in 0.4.0.
A query's CPU was about as just before, so the nodes got less of the shared cores. The cause is not known, and it has not been measured on an idle machine or without the longer jobs.
