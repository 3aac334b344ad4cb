# A destination missed a change of a window that was expiring

- **Found by** the simulation. A model then showed it on real nodes.
- **How it showed.** An erased key stayed in a topic, since its window expired a second after the erasure. A late record or a dimension's change could be missed likewise.
- **Cause.** A publication held only how far records are due, and only for the part of a change that was within the retention. The cutoff, which follows later, waited for roll-ups alone.
- **Fix.** The cutoff waits for every change that a publication has not sent, within `hold_retention`. Until the clock knows of an erasure or a dimension's change, its statement holds the records, as it does for a roll-up.
  A late record has no such statement, so a published window stays whole for as long as a partition could take a record for it.
  A subscriber could miss a small dimension's change too, if the partitions logged it only after the cutoff had moved. So its statement has them log it first, whenever it reaches records that are about to expire. Only a seed showed that.
- **What else was weighed.** Roll-ups wait only for the changes that came before the records had to wait. That would miss the second of two erasures in a row. A publication's hold has a limit, so it needs no such rule.
- **Cost.** A published table keeps its records for one window longer. While changes of its oldest records come faster than they are sent, it keeps them for all of `hold_retention`. That bounds both.
  An erasure in a published table writes to its clock. A dimension's change that reaches back past the retention waits for that clock and the partitions, or a few seconds if they are down.
- **Test.** `publications/test_expiring_windows.py` and `PublishedCutoffTest`. The simulation no longer excuses it.
- **What that left.** If the window was already past the retention at the change, and the hold ran out too, the publication skipped the change and did not stop.
- **The whole fix.** The cutoff no longer waits for publications. It hides the windows, and their records stay on disk until the changes from before then are sent. A publication whose hold expires first is stopped. See [the table of holds](../table-of-holds.md).
  `test_a_publication_stops_if_it_cannot_send_such_a_change` and `PublishedCutoffTest` cover it.

## An attempt to stop the publication

[The patch](../patches/overtaken-changes.patch) marks a publication whenever the cutoff passes a window with an unsent change, and that test then passes. To spare healthy ones, a publication that has sent all that is 20 s old
holds the records for up to a minute more, and further erasures wait until those have gone. With a fast webhook and a hold of 0 or 5 s, two minutes of erasures without a pause then stopped nothing, and the longest waits seen were about 3 s.

A model, testing it, stopped healthy publications for good in two ways, so it was not taken:

| load | destination | result |
|---|---|---|
| An erasure a second, with a hold of 50 to 60 s | Down for only 30 s | 2 of 4 stopped. So did 1 of 2 with changes of a colocated dimension |
| A change of a joined dimension every 3 s, with the default hold | Never down, but it answers in 2 s | Stopped |

The wrong guess was that the hold is there for an outage. Steady changes of the oldest records use it up beforehand ([sim-10c](sim-10c-changes-hold-a-published-table.md)), so that must be mended first.
A dimension's changes cannot be made to wait, since they are saved before the clock hears of them. What was left was to hide due windows from reads, send their last changes, and only then delete them. The guess that this needs a second cutoff in every reader was wrong: one reader needs it.

## Before finalizing

In layout 7 the cutoff itself waits for unsent changes, and a hold that ran out let it skip one. It no longer runs out there, so steady changes of the oldest records can keep them until `--finalize`. `test_before_finalizing_its_hold_does_not_run_out` holds that.
