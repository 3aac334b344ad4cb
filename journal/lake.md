# The lake

**Problem.** Raw records could leave only through one query, so a user had to keep Kafka to feed a lake. At the utility's rate a period of ten minutes has 900M records, which must not pass through one node.
The files must follow late records, corrections and erasures. A reader that takes `**/*.parquet` must see no record twice, and a deposed writer must not bring erased rows back.

## How the files learn of a change

| design | verdict |
|---|---|
| Follow a view of rows | A row costs 1.2 µs, and 91 bytes of JSON through one node. Behind the mergers' history, 100 late records in an hour sent 716 whole windows |
| A hidden view with a count and a sum of row hashes for each period and partition | The first design, and not built. It was estimated at 900 lines and 20 ns a record. It needs a view that no statement shows, an expression for a row's partition, a hash of every type, and a new digest at each `ADD COLUMN`. Its manifests must hold the digest of what was written, or a record that comes, is exported and is erased between two restatements stays in the lake. Even then it has the race below |
| Scan a changed period, and spare the file if its digest is as before | The same race, and it reads all that it would write |
| **The table's own account of changed time** | Chosen. Restatements already number every change behind the seal, and retention's holds already go by them |

**The race.** A writer takes a snapshot that has a late record, and stalls. The record is erased. The digest is now what the file has, so nothing is written, and `VACUUM` ends. Then the stalled write lands, on a condition that still holds.
So the erasure must rewrite the file although its rows are the same, and a digest saves nothing where it matters. For the same reason each file has a random note: an ETag follows the contents, and would otherwise come back.

The account covers more than what changed, and never less. Two things keep it close. The sender takes each restatement's ranges at once, before the clock folds them. And each leader writes only if its own history has a change there too, so one late record rewrites one file.
After a failover the sender has only the folded history, and may rewrite more. A restatement with over 64 scattered changes also takes in the periods between the nearest ones. Neither was measured on a week of history.

## Files

A reader of a wildcard sees whatever is there, so a record's file must follow from its key alone. That leaves one file for each period and partition, of any size.

| way to write a large one in little memory | verdict |
|---|---|
| Several files by size | A rewrite moves records between them, and a reader in between sees some twice |
| Several by fixed shares of the period | History that is loaded later can make any share large |
| A spill file, and one `PUT` | It needs disk for the whole file, and ends at 5 GB |
| **A multipart upload whose completion has the condition** | Chosen. MinIO refuses a late completion with 412, as a test shows. Nothing was tried against Amazon's S3 |

Every partition has a file in every period that has any record, even an empty one. So a manifest never changes, and needs no fence.

A stalled writer may be about to make a file that does not exist yet, in a period whose only record has since been erased. Nobody can write empty files for all of a change's range, which may be years.
Writing an empty file first would tell of the attempt, but a reader would take it for the period. A list in the clock would go back with an accepted loss. So the location itself has a mark for each period that was begun.

A directory has no conditional rename. A lock would be held by a paused node for as long as that is paused. Deleting the other drafts needs only what POSIX promises, and clears away a killed writer's erased rows too.

## Other choices

- **The leaders write.** A follower has only the flushed components, and no confirmed snapshot. Where a table's leaders are gathered on one node, that node writes all its files, four at once.
- **A location is never taken over,** even from a dropped publication of the same table. The new one would not know which erasures the old files had missed, and `purged` would then be false.
- **`VACUUM` waits for a lake that is down,** as it does for a node. It asks the lake last, so the nodes' own bytes go meanwhile.
- **Credentials come from each node's environment,** so the catalog has no secret. Those of backups come with each command, and a node's renewal would have replaced them, so lakes have stores of their own.
- **`PublicationDef::view` has the table's id.** Both come from one counter, so drops, renames and transactions needed no change, and neither did the layout.

## Cost

`millrace bench grid --seconds 30 --analysts 0`, with and without `--lake`: 30M meters, six nodes, 600 views and 43.9M records, to a directory on the nodes' disk. The runs alternated, on a host whose load was up to twice its cores.

| ns a record | without | with the lake |
|---|---|---|
| All of the nodes' processor time | 838, 734, 784 | 955, 921, 996 |
| Of that, on the workers that scan | 89, 85, 93 | 220, 217, 230 |

So the lake costs 117 to 212 ns a record, or 171 by the medians, where the target was 400. Reading and encoding are 131 of those. A record takes 20 bytes in the files, and a node's peak memory rose from 1.6 to 1.8 GB. A bucket's hashes and TLS were not measured.
Those runs are too short to time a final. In one pair of 60 s with a quarter of the meters, the slowest final took 148 ms without the lake and 152 ms with it.

**That is the cost of writing each record once.** The run has no history, so its records from wrong clocks, 0.07% of all, fall into periods that have no others. In a lake with a week of history, each of them has a whole file written again.
If they touch every file in each hour, the default `rewrite_every` writes 168 hours of records an hour, which is 22 µs a record. No way of detecting changes helps, since those files have really changed. A longer `rewrite_every` divides that, and `allowed_lateness` bounds it.
A file of late records beside each large one would avoid it. But a record must never move between files, and a table does not remember which of its records came late.

## Whether the checks can fail

| planted | caught by |
|---|---|
| A rewrite passes over the marks in `_begun/` | 5 of 60 seeds |
| `VACUUM` does not wait for the lake | Its cluster test. None of 60 seeds |
| Files have no random note | The cluster test of a write that was held up. None of 60 seeds |
