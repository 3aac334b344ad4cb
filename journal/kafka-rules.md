# Reading a Kafka message twice, under two rules

## The problem

A message that is read again counts once because it gives the same key. That holds only while its rule stays the same: the formats, the epoch, the zone and the transform.
After a change of zone beside a live topic, 12,940 messages made 13,562 records. `REFRESH PUBLICATION` and a restore read far more again.

## Options

| option | why not |
|---|---|
| Let the old reader finish and commit first | Kept. Alone, it does nothing for a refresh or a restore |
| Refresh only the offsets that `<table>_aside` names | It shows equal contents once, and two such messages may have different keys |
| Keep the ranges of invalid offsets in the catalog, or in a commit's metadata | Scattered ones need a write each, or more than the metadata's 4 KiB. A restore has a new group, and so no metadata |
| End the old rule at the log's end, which is safe whatever failed | The backlog of a disabled subscription would be read by the rule that was just corrected |
| **Keep each rule with the offsets that it has read, and use it for them again** | Chosen |

A message goes on to the next rule only if it is invalid as a whole. A rule is noted only before it first makes a record, so a first attempt that sets everything aside binds nothing.
A pass ends with a landmark, or a topic that is made anew would be read by an old rule.

## Cost, and what is left

There is one change of the catalog for each partition and rule. Messages of an earlier rule are decoded twice when they are read again.

A pass ends at the committed offset. If a reader's node dies, or its broker is away for 30 s, between saving a load and committing it, and the rule changes before that load is read again, it is saved twice.
The same goes for all of a rule's messages in the restore of a backup that was taken after the change, but before any reader had started under the new rule.
