# One table of holds, and a cutoff that goes before the deletion

**Problem.** About twelve rules held retention back, in five files. `Retention::held_by` worked out the reason apart from the code that moved the marks, so the two could disagree, and did in [sim-10c](bugs/sim-10c-changes-hold-a-published-table.md).
Three open bugs came from one conflict. A change of a dimension or an erasure reaches the oldest records, and whoever sends it must read those. Waiting for every change let steady ones stop retention (sim-10c, and [retention-1](bugs/retention-1-changes-delay-expiry.md)).
Giving up at the end of the hold lost a change in silence ([sim-10](bugs/sim-10-destination-misses-a-change.md)), and stopping then had stopped healthy publications.

## The table

Each consumer gives a `Hold` in `holds_of()`: its name, the earliest time that it needs, the restatement that it has followed, how far back it reads from a change, and an expiry. Each of retention's three marks is a minimum over that list, and `retention_held_by` is the name of the hold that gave it.
A consumer that reads records before its windows, such as a join to the previous record, subtracts its reach there.

The table keeps no state. It is made afresh from the clock's record, so a failover changes nothing. Names are made only when asked for, since a table can have hundreds of roll-ups.

The review had hoped to save 300 lines. With the fixes below, the program gained 903 and lost 322.

**It first ran beside the old rules** ([the patch](patches/holds-beside-the-old-rules.patch)), which stopped the simulation at any difference in how far records fall due or the cutoff may go.
In 1,000 seeds the two agreed on 34,299 steps of what falls due, and on 236,785 of the cutoff. In 403 more the table went further, all on tables with several roll-ups: the old rules took the longest roll-up's window for a change that any of them lacked.
The first comparison stopped two seeds, because the old rules let go of a finished wait only in their next round. It agreed once it allowed for that.
The comparison leaves out the rules that were changed on purpose, which follow.

## Sending a change of a window that is expiring

| design | verdict |
|---|---|
| Wait for every unsent change, up to the hold, as 0.5.1 did | Steady changes use up the hold, so a stop at its end hits healthy publications: 4 of 7 in [the earlier attempt](bugs/sim-10-destination-misses-a-change.md#an-attempt-to-stop-the-publication) |
| Hide windows at `waiting_before`, and keep `cutoff` as the deletion | Not built. A longer retention withdraws that mark, so hidden records would come back. Roll-ups would go on following changes for 20 s after their records had vanished, so "perhaps" would become the usual warning |
| **Keep `cutoff` as the mark for all reads, and let the deletion lag** | Chosen. Readers, savers, erasure and backups go by the mark that they always had. Only the read of a changed window for a subscriber looks behind it |

When the cutoff moves, the clock notes the last restatement so far beside the records that it has passed (`KeptRecords`). They leave the disks once subscribers and publications have followed that restatement, or lack no change that reaches them.
A statement may have changes that no restatement has numbered. While one runs, the note names the next restatement instead. Later changes are not waited for, since no view shows those windows any more.

**When a hold expires.** The first draft timed each note by the clock. That added a second `hold_retention` behind the one for finals, and let a publication that was far beyond its hold start afresh.
Now a publication is overtaken when retention has moved on by its hold, and by at least a minute, since the oldest change that it lacks was made. Each change has its own time, so a stream of them uses up nothing. The publication stops if it then finds a changed window gone.

**Published windows stay whole.** That rule used to count against the hold. With a short hold, a window was cut while the table still took records for it, and those reached nobody. Now it has no expiry, since it is bounded by one window.
Only a longer retention can then open a cut window again, and the table refuses such records, as it does for a roll-up ([stress-6](bugs/stress-6-record-in-a-cut-published-window.md)). Stopping the publication was the alternative, but any sender of one old record could then have stopped it.

**Cost.** A published table keeps one window beyond its retention, where it kept up to the hold before. With a monthly view and a week's retention that is six days more than the default hold gave. Under constant changes, disks keep records 20 to 30 s longer than queries show them.

**Before finalizing.** The partitions of 0.5.1 delete whatever the cutoff passes, and cannot be sent the notes. So until then the cutoff itself waits, and sim-10 and sim-10c stay as they were. That is `Cutoff::limit_until_finalized`, which the next release can delete.

**Saved windows.** One stays while its records are kept. One whose records went long ago has a hold of its own for erasures ([retention-2](bugs/retention-2-erasure-of-an-expiring-saved-window.md)).

## Windows that nobody can show

The clock knew only the size of the longest view, so a new monthly view held the whole of a month that was already cut ([use-3](bugs/use-3-new-view-is-empty.md)). It is now told where each kind of window begins, and a hold starts at its consumer's first whole window.
For a roll-up or a publication, only a window that was cut before it came is left out. Leaving out every cut window would free a window's records in one jump, which saves disk, but would change what a longer retention can bring back.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Retention

Records that pass `retention` vanish from queries within about ten seconds, unless something holds them. A component is deleted when all its records have expired, so
disk use, and `records` in `millrace.tables`, can lag by one bucket. Retention goes on while disks are [full](../docs/internals/replication.md#the-shared-log), and writes resume by themselves once it has made room. Roll-ups go on saving into the reserve.

The last two steps wait only for the changes that came before the step was announced, so constant changes cannot stop them. Whoever sends such a change still reads the window from the kept records. A later change is owed to nobody, since the view no longer shows that window.
Until an upgrade from 0.5.1 is finalized, the third step is part of the second.

`retention_held_by` in `millrace.tables` names the hold that is the minimum. A new record that is past the retention is `expired` all the same.

| `retention_held_by` | why |
|---|---|
| `view monthly` | Records stay until every window that has them is final, and 20 s more for subscribers. A [roll-up](../docs/guide/views.md#roll-ups) keeps one window more than the retention. No view holds records for a window that retention has already cut into |
| `view load, which waits for feed north` | The watermark has stopped or is far behind, so those windows are still open. Close the feed, or see [feeds](../docs/guide/feeds.md#feeds) |
| `a view whose finals are behind` | A merger has no majority, or has not reached the watermark. See `finals_behind` in `millrace.shards` |
| `view daily, which has yet to save its windows` | A roll-up is catching up, or cannot save. Its merger's log says why |
| `publication alarms` | A published view keeps one window more than the retention, as a roll-up does |
| `publication alarms, which is behind` | It has yet to send windows or changes. This lasts for at most its [`hold_retention`](../docs/guide/publications.md#when-it-falls-behind) |
| `a recent change, …` | The change is being restated, or subscribers have their 20 s to get it. In the second case the records are already gone from queries |
| `an erasure`, or another statement | It is working on those records. If its process dies, the hold lapses after a minute |
| `the records of its windows, or a view on them` | The table has a roll-up's saved windows, which stay for as long as their records do, or a stacked view needs them |
| `a leap of the cluster's clock` | It jumped over ten minutes ahead. Retention goes on from the time before, and catches up once the [time is confirmed](../docs/guide/feeds.md#after-an-outage-or-a-leap-of-the-clocks). An outage of that length looks the same |
| `too few nodes to tell the time` | Under half of the nodes are up, and [their clocks](../docs/guide/feeds.md#feeds) could all be wrong |
| `the catalog, until it answers` | The table's clock has a new leader, which must first confirm the retention |
| `a restore or an accepted loss of the catalog, until it is set again` | The backup may be older than the retention, or a longer retention may have been [lost](../docs/guide/recovery.md#what-is-lost). Run `ALTER TABLE` or `ALTER MATERIALIZED VIEW` with `SET (retention = ...)`, even if it is the same |
| `an upgrade, until its views are restated` | The new release computes one of the table's views differently |
| `a view whose windows were lately made shorter` | An earlier release replaced the view. This lasts for one of its former windows, and at most an hour |
| `a view that 0.2.0 or earlier dropped, until it is changed` | Those releases kept records for such a view, and the table goes on keeping as many. Any other `retention` ends it. A restore lengthens the retention instead |

`retained_from` there is the cutoff. It lies just past the newest record that has gone, and is NULL if none has. Views show no window that starts before it, unless they had saved it.
If the records stop within a stacked view's window, it goes on to that window's end once that is past the source's retention too.

A change of `retention` waits for the table's clock, so nothing is taken by the old one after `ALTER` has returned. With a longer one, the table at once takes older records again, back to `retained_from`.
An earlier record stays `expired`, since it could be a resend of one that has gone. So does a record of a saved or published window that has been cut into. To load older history than that, use a new table.
