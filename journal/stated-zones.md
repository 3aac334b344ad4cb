# A time without an offset needs a stated zone

## The problem

Such a time counted as UTC. A meter in local time was then stored an hour or two off all year, and in the autumn night its second 02:30 was answered
`duplicate`, and lost. [Earlier work](unclear-input.md) watched for a key that came twice in a night when some country puts its clocks back. That took a table of
46 zones, a sample of up to 1.8 million keys for each input, and state in parameters, portals and transactions. It needed a fix for each way in, and still could not see
the case that matters: two requests with equal values, which are byte for byte a resend.

## Options

| option | result |
|---|---|
| Watch for repeated keys across requests | Impossible. A resend must be a duplicate, and it is the same bytes |
| Refuse such times only in autumn nights | Senders would find out months after they were set up, at night. The shift all year stays |
| Refuse them always | Breaks every sender in UTC, with no remedy but to change each |
| **Refuse them unless the load, the session or the table states a zone** | Chosen. One `ALTER TABLE` restores the old behaviour, and the watching is deleted |

A row without a zone is not set aside under `on_error=aside`, nor by Kafka: every row after it would go the same way, while the sender hears success.
A Kafka reader waits in place, with its feeds open. Starting again from its offsets, as after other errors, would have shown `running` every other second.

A zone that is stated falsely cannot be noticed, since the input is then the same as a true one from that zone.

## Finding the event time in SQL

`INSERT ... SELECT` can make its event time from a literal, a cast, a series or a subquery, and can have other local times that are only compared or go to other columns.

| option | result |
|---|---|
| Check only the last conversion, into the column | Misses `SELECT raw::timestamptz` and `generate_series('2026-01-01', ...)` |
| Refuse every local time in the statement | Refuses `WHERE ts > '2026-01-01'`, and other columns |
| Bind each listed value under its own rules | A value no longer equals its twin in `GROUP BY`, and the place of one after `*` is not known. That was a bug of the watching |
| A flag on expressions | They are stored field by field, so it would change a format |
| **Convert each local time twice, in two zones, within a call that fails if they differ** | Chosen. It folds away for a constant with an offset, and checks text row by row. After binding, the checks that do not flow into the event time are taken out. One that is overlooked refuses, and never stores |

The first version followed only values of type `timestamptz`, and stopped at plain views. Both stored local times as UTC: `to_timestamp(extract(epoch ...))`, and a cast in a view.
Now everything but conditions is followed. A view cannot take the statement's zone, since a reader could then change which rows it shows. So one in UTC is checked unless the statement states UTC.

A text parameter is parsed before the statement is bound, when the table's zone may still change. So one without an offset travels as a `timestamp`, and is converted at binding.

With a table's zone, the whole `INSERT` runs in it. Applying it only to the stored value would shift `now()::timestamp`, which is made in one zone and read in another.

## Kafka and the repeated hour

A file's rows show by their order which pass of the hour they are in. Messages do not: which are polled together is chance, and a producer may repeat one. So each message is
judged alone, and a lone local time in that hour is set aside as `invalid`, with its text.
That left finals short once a year, so a partition is [now read as a pipe is](bugs/leads-14-kafka-lost-the-autumn-hour.md).

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Local time

Of abbreviations, `--zone` takes only those of UTC, and `WET`, `CET`, `MET` and `EET`. A date without a time, and a value of type `timestamp`, need a zone like any local time.
A plain view reads local times in the zone of the session that created it. If that was UTC, the default, an `INSERT` takes them as event times only if it states UTC too.
A load that goes by the table's zone fails with `57P03` if that is changed meanwhile.

A time that names its zone, as in `02:15 Europe/Berlin`, is local time too. `CEST` and `CET` are offsets. A restatement leaves a time of the repeated hour in the open column.
Outside the event time, the moment at which the clocks went forward may be written by either offset, as the end of an interval.
