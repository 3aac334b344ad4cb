# A backup is the stored files and the end of the log

**Problem.** Until 0.4.0 a backup decoded every record and sent it through one process, and a restore ingested it again. That was chosen because it needed no new way
into storage, and 10.9 million records took 0.6 s to save and 2.2 s to restore. A week of one partition showed what it costs: 17.4 bytes a record against 3.74 stored,
and a restore of 4.9 million records a second on six cores. For the utility that extrapolates to 15.8 TB every night, and a restore of 22 to 51 hours.

## The rows that are still in memory

| option | why not, or why |
|---|---|
| Flush through a confirmed position, and copy the files | This was the first plan. Under load the files also hold some later rows but not others, and each tree stops at another position, so they are no state that the partition ever had. Flushing a live slice sends its further records to the disk to be checked. Full disks cannot flush at all |
| Write the memory's rows as components into the backup | It must know every kind of thing that memory holds, such as tombstones |
| **Copy the files as they are, and the log after them** | It is what a restart uses, so it is exact for whatever a log entry can hold. It changes nothing in the tree. Chosen |

The log costs 21 bytes a record, for about a minute of records. A partition that has been idle for half a second is flushed first, since it would soon do that anyway.

Naming files by identity does not make the second backup of an unchanged table small: an idle table is merged two minutes later, and every file is then new. So each replica remembers the
last entry that changed a row. If that and the table's losses are as in the last backup, the old image is used again, whoever leads now. A replica that has restarted goes by the files' identities.

## Giving the files to a new Raft group

| option | why not, or why |
|---|---|
| Put the files in place before the groups open | Health, moves, fences and `recover` would all need a case for a table without groups |
| Install them on each replica, beside the log | A follower may adopt the manifest of a leader that has not installed them yet, and nothing tells an empty replica from a restored one |
| **Log an entry that no replica can apply** | One replica installs the files as its snapshot at that entry, and the others fetch a snapshot as usual. A tree that is past the entry has the rows. The store is read once and not three times. Chosen |

The simulation found the price. A replica that awaits a snapshot may let go of its log, so if all three wait, entries after that one can be lost to all of them. The first version made this
likely by logging its entry again every 20 ms, and it was at first mistaken for the loss of a disk. The entry is now logged once in a term. If no replica can go on all the same, the restore fails
after 30 s and is run again.

A roll-up's saved windows are filtered row by row on the node, since they are copied after their records and may be newer.

## Deleting files

| option | why not, or why |
|---|---|
| Spare the files that are younger than a day | A running backup also relies on old files that it found there. Erased records would stay a day longer |
| One lock, by a conditional write | Not every S3 store has those, and a killed backup would block its own resumption |
| **Leases of two kinds** | Each side writes its own and then lists the other's. A backup lists its files again under its lease before it writes the manifest, so a lapse during the copy costs only time. Chosen |

It assumes that a deletion which was sent reaches the store within 15 s.

## S3

Files are cut into objects of 8 MiB. That avoids multipart uploads and their leftovers, and bounds memory.

Debian's libcurl 7.88.1 signs requests, but its `lib/http_aws_sigv4.c`, which Debian does not patch, leaves three things to the caller. It signs the path and the query as they are given, without
sorting or encoding them. It does not add `x-amz-content-sha256`, which S3 requires. Without that header it signs an upload as if it were empty. The stand-in in the tests computes signatures from the
specification, and MinIO accepts them too.

## Rebuilding

A rebuild copied from the leader alone, at a fixed 200 MiB/s. A setting would be wrong for either the night or the peak. The rate now follows the delay of the log's writes, which is what
acknowledgements wait for, and each file comes from whichever peer is free. On one machine only the rate can be measured, since both peers share a disk.

## Measurements

`bench/backup.py` ran three nodes on four cores of a busy virtual machine, with one disk that writes 1.2 GB/s. The table had 15 million records that do not compress, in 766 MB a replica. That favours
the old design, whose backup is otherwise several times larger.

| | the old design | files, not paced | files, paced |
|---|---|---|---|
| Backup | 1.4 s, 2.1 CPU-s, 785 MB | 0.75 and 0.86 s, 0.7 CPU-s, 766 MB | 2.2 s, 0.6 CPU-s |
| Second backup | As the first | 0.3 and 8 kB | 8 kB |
| Restore, which writes 2.3 GB | 4.5 s, 11.3 CPU-s | 3.7 and 5.0 s, 3.9 and 8.2 CPU-s | 5.6 s, 6.3 CPU-s |
| Rebuild | 4.3 s | 1.6 and 1.6 s | 1.8 s |

So on this table a restore is no faster than it was, and reaches a third to a half of the disk's rate. Its cost now follows the stored bytes, not the records. It reads each file back twice to check it.

`--live` takes whole backups in turn with pauses, beside `grid` at 56,000 records a second, and times a separate writer. Each row is one run.

| p99 of acknowledgements | without a backup | during one |
|---|--:|--:|
| Not paced, to the nodes' disk | 17 ms | 384 ms |
| Paced like a rebuild, to the nodes' disk | 28 ms | 90 ms |
| Paced, to a tmpfs | 18 ms | 127 ms |

The first guess was that low-priority threads would be enough. They were not, so backups follow the log's delay too, at the price of a slower start. The aim of 50 ms is still missed, and not
because of the writes to the location. The cause is not known. The pace samples the log only once for each 8 MiB, and the log's tail is read through the page cache while it is being written.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Backups

Nodes copy as fast as [their logs allow](../docs/internals/replication.md). With three nodes on four cores and one disk, `bench/backup.py` backs up 766 MB in 2.2 s and restores it in 5.6 s.
There, a whole backup raises the p99 of acknowledgements from about 20 ms to about 100 ms.
