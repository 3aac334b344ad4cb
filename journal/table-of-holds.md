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
