# Damage that nobody reads, and disks that take no more

## Scrubbing

**Problem.** The promises cover one damaged disk at a time, but damage was found only when its bytes were read, and a follower reads
almost nothing. The simulation had to keep all flipped bits on one node for a whole run.

**Components and manifests are read back.** A file's random number picks its moment in the round, so there is no state to keep or
store, and the round carries on after a restart. Checking each file soon after it is written was not built: flushes are three times
the bytes of merged components, and live for minutes. This way one that lives ten minutes is read with a chance of 1 in 144.

**The rest is replaced.** Checking the log would have needed a second repair path for frames. Recycling every segment within an hour
uses the one that exists, and costs an idle node two syncs in half an hour. The price is that a replica which is down for longer
catches up by files. Table clocks and the catalog are in memory, so they are simply written again.

**A failing read** is damage only if the disk can write and read a probe meanwhile. Otherwise a storage network that is away for a
minute would have every replica on every node wait for a peer.

The simulation now moves on to another node's disk as soon as the damage is gone, and fails if any is left at the end.

## A full log

**Problem.** A segment is released only once every machine has stored its entries. One that could not made the log grow until the
disk was full, and a follower kept the entries in memory too.

Letting such a follower give up its log and fetch a snapshot was rejected: if all three did, saved records would be lost. So it
refuses entries, and says so, or its leader would send the same 2 MiB again and again. Three things pass all the same, each because
refusing it could last for ever:

- the catalog's commands, since dropping a table frees the disk;
- the entries up to a new leader's first, without which it answers no read;
- those up to a tree's checkpoint, before which it cannot flush.

The first limit was one and a half times the log's size. With the simulation's 128 KiB logs that was less than the 2 s which a
follower waits for its leader's flush, and sound nodes refused writes. The margin is now a size of its own. Sound nodes still
filled it in 2 of 800 seeds, which showed an older fault: machines were asked to store one segment at a time, and a follower takes 2 s
for each. Under pressure they are now asked for half of what they have.

A log that was full only while its oldest segment waited for a machine let in more, each time that one went, than that freed. It
now stays full until it is small enough.

On separate machines, one full disk stopped all writes: its leaders held them back and stayed leaders. They now hand over. One slow
disk held up all finals by 10 to 18 s, because every worker on that node sat in a sync. Flushes now have threads of their own.

## What Linux promises

Checked against fsync(2), open(2), and accounts of how the kernel handles failed writeback.

| assumption | finding | change |
|---|---|---|
| `fdatasync` covers a file's size, and not its name | Holds | |
| `O_DIRECT` alone makes nothing durable | Holds; each write is synced | |
| A sync at the next start settles a frame whose sync failed | **No.** The error is reported once, and the pages may be clean without having been written. This matters where the file system has no `O_DIRECT` | The last frame is written again unless the witness names it |
| A manifest that can be read is durable | **No.** The last process may have ended between the rename and the directory's sync, and the next deleted components and log on its word | The directory is synced at the start |
| Cached reads see direct writes | Not promised; open(2) advises against mixing them. A stale page would have passed for damage | An entry that fails its checksum is read again directly |

`fallocate` is used only for the witness, in memory. The simulated disk was gentler than Linux: a failed operation never took effect,
and a failed sync could be repeated. Both are now modelled.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Damage

| what is damaged | repair |
|---|---|
| The log, found at start | Every readable write is kept. The node logs an error, counts `log_damaged_total`, and takes a new lineage |
| The last write of the log | If the witness names it, as above. Otherwise it was never acknowledged |
| A log entry, found when it is read again | The state machine is flushed past it, and a follower that needs it gets a snapshot |
| A component, a manifest or a saved state. A missing file is found at start | The replica stops leading and fetches a snapshot from a peer. A bad snapshot is fetched again from the other peer |

### Faults

| fault | what happens |
|---|---|
| A block, index or manifest fails its checksum, or a file is missing | The replica stops answering and is rebuilt from a peer, which sends only the files that it lacks. |
| A read fails | The query or merge fails, and may be tried again. The scrubber has a bad sector repaired |
| A write or sync fails | The file is abandoned and the flush or merge tried again. The log still has the records |
| Less than 256 MiB of disk is free | Leaders on that node hand over, or hold writes back if the other replicas have no room either. A merge starts only if its inputs would fit twice, and a snapshot only if all of it leaves 256 MiB. Merges and copies give up at 32 MiB and flushes at 2, so that the log can still be written. Cached panes have been deleted by then |

### Scrubbing

Each node reads all its components and manifests once a day, past the page cache, and checks them. `--scrub-every` changes the period.
The work is spread evenly over it, runs behind all other work, and takes at most 32 MiB/s, so a round over more than 2.6 TiB takes longer than a day.
A flush that is merged within minutes is hardly ever read. A file that fails its checksum, is missing, or fails four reads while the rest of the
disk works is repaired as above.

The other files are replaced instead: no log segment, table clock or copy of the catalog is kept for much more than an hour, or the
scrubbing period if that is shorter.

| metric | counts |
|---|---|
| `lsm_scrub_rounds_total`, `lsm_scrubbed_bytes_total` | Progress |
| `lsm_scrub_findings_total` | Damaged files found |
| `lsm_scrub_failed_reads_total` | Reads that the disk failed |
