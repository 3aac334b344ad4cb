# Reading a Kafka message twice, under two rules

## The problem

A message that is read again counts once because it gives the same key. That holds only while its rule stays the same: the formats, the epoch, the zone and the transform.
After a change of zone beside a live topic, 12,940 messages made 13,562 records. `REFRESH PUBLICATION` and a restore read far more again.

## Options

| option | why not |
|---|---|
| Let the old reader finish and commit first | It does nothing for a refresh or a restore |
| Refresh only the offsets that `<table>_aside` names | It shows equal contents once, and two such messages may have different keys |
| Keep the ranges of invalid offsets in the catalog, or in a commit's metadata | Scattered ones need a write each, or more than the metadata's 4 KiB. A restore has a new group, and so no metadata |
| **Keep each rule with the offsets that it has read, as a pass, and use it for them again** | Chosen |

## Where a pass ends

The first version ended it at the group's offset, and was patched twice. That offset says what is surely saved, but a pass must have all that may be. A lost commit and a replay each put it too low.

The invariant is now that the catalog has an offset in a pass before any record of it is written, and that no pass ends before the last offset which any reader may have written in it.

| option | why not |
|---|---|
| Store each load's offsets in the catalog before writing it | Up to 20 changes a second for each reader, and no reading without the catalog's majority |
| Give each reader that starts a pass of its own | Exact after every move, but a failover would need the catalog |
| Always end it at the log's end | What was produced while the subscription was disabled would go by the rule that was just corrected |
| Look in the table for the old rule's keys | With regular readings, another message has the same key under a zone an hour away |
| **The reader closes it where it stopped. If that reader is gone, or took over from another, the log's end bounds what is unknown** | Chosen |

The log's end is a bound only if no deposed reader writes what it fetched later. So a reader confirms with a majority that it still leads, between fetching a load and writing it.

A message goes on to the next rule only if it is invalid as a whole. That is judged by the columns that the table had when the pass was closed, or a new column would give the old rule a message that a later one has saved.
A pass is opened only before its rule makes a record, so a first attempt that sets everything aside binds nothing. Opening it sooner [was tried, and undone](bugs/passes-1-reader-stops-without-the-catalog.md). It has a witness, one message's checksum, or a topic that is made anew would be read by an old rule.

Finalizing an upgrade from 0.5.0 gives each partition a pass from offset 0, as does restoring that release's backup. Until then a change of rule is refused. That pass [ends as any other](bugs/passes-2-disabled-for-the-upgrade.md) whose reader is gone.

## Cost

A round trip for each load, and two changes of the catalog for each reader and each change of a subscription. Messages of an earlier rule are decoded twice when they are read again.
After a failover, the backlog of that moment goes by the rule of that moment, unless that refuses it. Rules that were changed under 0.5.0 are not known.
