# When views outrun the processors

## The problem

On 36 machines of two cores, 1,200 `mixed` views at 12M records a second gave no final for 95 s, and then ran two minutes late. No node logged a line. Each record was scanned 2.6 times, because slices were flushed
before their leader had added them. [Slowing live feeds](bugs/load-3-one-core-for-all-panes.md) had been tried before, and made four faults that were worse.

## What counts as overload

These were reasoned through, and only the last was built.

| sign | fails because |
|---|---|
| Finals are late | So they are after a failover, a stall, or one large `INSERT` |
| Views use over some share of the workers | A node does not know how many cores it really has: in a container, or beside others |
| The backlog grows | It does so during any burst, and says nothing of how much to give up, or of when to resume |
| Sets are behind, and their price for a record times the records that come is about all that they get | Chosen. It needs no knowledge of the machine, and also foretells what a suspended set would need now |

A backlog counts as if it came at twice the clock's pace, since it can be slowed to that. Without this a run at the peak rate would suspend views instead of finding its pace.

**A wrong guess** was that a second is long enough to measure what sets get. One step of a scan at 12 ms a record takes 3 s, so two seconds in three showed no use at all, and nothing was suspended in 90 s. Use is now summed over the whole overload.

## What a suspended view does

| | |
|---|---|
| Its subscribers recompute each window, as when memory is short | A window of 30 slides then reads each record 30 times |
| It goes on at the lowest priority | It takes all that queries and merges would have had, for good |
| It keeps its sealed panes and stops. Subscribers wait | Chosen. Each record is read once, when it resumes. It becomes live again only by catching up on spare time, which proves that there is some |

## Who decides

Only a node knows its processors, over all its tables. But nodes are overloaded together, and among sets of like cost each would choose others, so that between them they suspend all. The first shard's merger therefore takes one node's choice
at a time. The catalog would have told everybody at once, but resuming would then need its majority, and somebody to remember why. A lease needs neither.

## Reading nothing twice

Pinning a snapshot does not help: one straggler between it and the flush spoils it. So the hint to flush now waits for the leader's seals, for up to 30 s. Memory and the log still overrule that.

## Figures

1,500 `mixed` views and 300,000 records a second, on three nodes that shared two cores of a busy host; one run, before the scan by buckets. Revisions went at once, and 77 views 2 s later. The other 1,423 then kept within one slide of the watermark.
Half a minute later the views got less, and 122 more went. The rest were up to 16 s late while they made that up, since they get only 1.4 times what they need. Nothing resumed until the load ended, and then all did.
No pane was read again, no subscriber recomputed a window, and every answer was right.

With all three nodes on one core, the event loops alone took two thirds of it. A first floor of 0.175 processors, below which nothing more was suspended, was then above what the views got, and finals took 39 s. It is now 0.05.

## What cannot be on time

Three kinds of late final were known issues, and are now limits. Each has work that the user's input makes as large as they like, and that cannot begin earlier.

- A new view's first final depends on every stored record of its window, by an expression that was not known before (K36, K38).
- A final's rows cannot be sent before the watermark passes, and there may be any number (K37).
- One step of the watermark can close any number of windows (K35).

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Overload

Each node measures every pane set's processor time for a record, and for a second of event time. Times the table's pace, that is what the set **needs**.
If the sets that are behind need about all that they get, the node asks the mergers to drop revisions (`src/window/overload`). Those that are made of slices alone need no scan, and go on every 15 s.
A slice counts as behind only once its scan has taken longer than the slice lasted, and the watermark is within 5 s of it.
If their need exceeds all the node's processors even once the feeds have caught up, it has the dearest suspended after 3 s. Otherwise, or if it has gained a partition in the last minute, it waits for 30 s. The shortage may pass, or the node may hand over some partitions.

A suspension is a lease of 5 s, which that node renews until the set fits again. The first shard's merger lets one node at a time choose sets. A suspended set keeps its panes, and is not pulled. Its subscribers wait, and do not read the table in its stead.

A leader that falls behind gets less to do: no tail is read while slices lag, and no delta but those of seals and one round for stragglers at a time. A round that takes 3 s is followed by empty pulls, which only find out whether a partition is missing.

### Slow views

A view whose expressions are slow is set apart, so that it delays no other. Its pane set gets rounds and scans of its own, or the view is assembled alone, until its merger changes.

- A set is slow if its expressions take over about 60 µs for each record. Once such sets are most of a scan that has taken 0.75 s, the threshold is 2 µs, or 0.5 µs if a view's owner is not an administrator.
- A view is slow if its results take over about 4 ms a window and 8 µs a group. Once such views take a third of a processor, the threshold is a thirty-second of that.

That work comes after other views' finals and before queries, unless many such jobs have each run for over a second. `DROP` stops it.
