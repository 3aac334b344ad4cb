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

## Where a pass ended in 0.5.1

The first version ended it at the group's offset, and was patched twice. That offset says what is surely saved, but a pass must have all that may be. A lost commit and a replay each put it too low.

The invariant is now that the catalog has an offset in a pass before any record of it is written, and that no pass ends before the last offset which any reader may have written in it.

| option | why not |
|---|---|
| Store each load's offsets in the catalog before writing it | Up to 20 changes a second for each reader, and no reading without the catalog's majority |
| Give each reader that starts a pass of its own | Exact after every move, but a failover would need the catalog |
| Always end it at the log's end | What was produced while the subscription was disabled would go by the rule that was just corrected |
| Look in the table for the old rule's keys | With regular readings, another message has the same key under a zone an hour away |
| **The reader closes it where it stopped. If that reader is gone, or took over from another, the log's end bounds what is unknown** | Chosen then |

The log's end is a bound only if no deposed reader writes what it fetched later. So a reader confirms with a majority that it still leads, between fetching a load and writing it.

A message goes on to the next rule only if it is invalid as a whole. That is judged by the columns that the table had when the pass was closed, or a new column would give the old rule a message that a later one has saved.
A pass is opened only before its rule makes a record, so a first attempt that sets everything aside binds nothing. Opening it sooner [was tried, and undone](bugs/passes-1-reader-stops-without-the-catalog.md). It has a witness, one message's checksum, or a topic that is made anew would be read by an old rule.

Finalizing an upgrade from 0.5.0 gives each partition a pass from offset 0, as does restoring that release's backup. Until then a change of rule is refused. That pass [ends as any other](bugs/passes-2-disabled-for-the-upgrade.md) whose reader is gone.

## A rule changes only between passes

The log's end was asked for whenever a reader next reached Kafka, which could be long after the statement. So [unread messages got the old zone](bugs/passes-3-open-pass-takes-a-backlog.md). And since a pass had to be stored before its first record, [readers waited for the catalog](bugs/passes-1-reader-stops-without-the-catalog.md).

The invariant is now that **a rule changes only while its subscription is disabled and every pass is closed, at an offset up to which all is saved.** Once the state is `disabled`, whatever the table lacks goes by the new rule.
The statement that enables it begins a reading, which stands for an open pass in every partition, known or not.

That leaves one question. A reader that finds no stored pass can no longer conclude that nobody has written, so must it read to the log's end before it may stop?

| option | why not |
|---|---|
| Always | Disabling a new subscription with the wrong zone would first read its whole topic in that zone |
| A reader claims its share in the catalog before it writes | Simple, but it is the wait for the catalog again, in a smaller window |
| A claim in the group's offsets | Kafka loses offsets with a topic, and an empty partition has none |
| A node knows that it led before it saw the statement | Its catalog may have been stale, and proving otherwise needs a poll on idle clusters |
| Take the log's end when it is disabled, not when it takes over | Leaders move often, so a subscription that lags could never be stopped quickly |
| **The statement asks for the terms of the readers' groups, and stores them** | Chosen. No leader of an earlier term can write after that, so the reader of that term is the first |

The first version refused a change of an enabled subscription. But the manual has always shown one, so the statement now pauses it, waits up to ten seconds, and saves its change together with the resuming.
A statement whose pause is ended by another starts again, so two at once are both made.
A pause is marked in the catalog, and any node ends one after 30 s, so a crash leaves nothing disabled. That timer decides only when reading goes on, never by which rule.
Storing the wanted change for the last reader to apply was weighed. It would need a second kind for a table's zone, and a statement that had failed could then take effect later.

A node with an old catalog could still come to lead a reader's partition after that reader had finished, and read on by the old rule. So finishing raises [the table's epoch](schema-fence.md), and a reader's writes all name theirs. Cluster tests pause a reader's node and cut it off during a change, but there its lost leadership stops it first. Only a unit test reaches the epoch.

Readers still store their passes when they can. 0.5.1's nodes need them during an upgrade, and they carry the witness. Finalizing begins a reading for each enabled subscription, without terms.

At first an open pass of another rule was still closed at the log's end. It arose in two ways, and [both gave later messages the old rule](bugs/passes-4-old-rule-up-to-the-logs-end.md). Now a first zone is a change like any other, and a pass that 0.5.1 left open waits for the operator.

The passes of a subscription that has been disabled since 0.5.0 are not finished by themselves, since that would read its backlog unasked. A change is refused, also through `DROP` and `CREATE`, and the error names both ways on.

## Cost

A round trip for each load, two changes of the catalog for each reader and each change of a subscription, and one call to the readers' nodes when it is enabled. Messages of an earlier rule are decoded twice when they are read again.
A change stops reading for a moment, and cannot be made in a transaction while the subscription is enabled. A reader that cannot reach its topic after a failover keeps the rule from changing, until it can or the subscription gets another group. Rules that were changed under 0.5.0 are not known.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Kafka passes

- Enabling a subscription opens the next pass of every partition in one change of the catalog. Its readers then need the catalog only for a loss or a message that an earlier pass has refused.
  Until an upgrade from 0.5.1 is finalized, a partition's first record needs it too.
- A rule changes only while every pass is closed. A statement pauses an enabled subscription for that, and any node resumes one that has been paused for 30 s, as when the statement's node died or a later statement of its text failed.
- Each reader closes its passes when the subscription is disabled or dropped. The first reader of an enabling stops at once, since it knows what was written. The statement records each reader's term to tell which is first.
- Any later reader, as after a failover, knows only that its predecessor had not passed the log's end when it took over. If the subscription is disabled before it has come so far, it reads on to the log's end. If it is dropped, its passes stay open for the next of that name.
- A reader that waits for a zone closes its passes without reading on.
- A message that is read again goes by the first pass that makes a record of it. If some of its records are invalid there, a later rule takes it over if that gives the others the same keys.
  A time in the repeated hour goes on only to a transform or `repeated_hour` that puts it in one of its two passes, since 0.5.1 may have saved it there.
  If its rule dates from before the upgrade was finalized, only a transform will do, since that can state each message's own pass.
- If 0.5.1 changed a rule while no reader could close its pass, nobody knows which rule the messages after the group's offset need. That partition is `failing` until the offset is set with Kafka's tools, to where the new rule begins.
- A subscription that has been disabled since 0.5.0 has open passes, and no reader runs for them. Its rule can change once it has been enabled and disabled.
