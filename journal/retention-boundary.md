# The boundary of retention

**Problem.** Four parts of the program each had their own idea of which records had expired: the present less the retention, the cutoff, `expiring_before`, and a stack's own hold.
A change that fell between two of them missed saved windows without a warning (rollups-2, -4 and -7). A change that held by the most cautious one stopped retention (rollups-3).

Not every change can be waited for. A backdated row of a dimension touches the oldest record, so if they come faster than a roll-up saves, some change is always unsaved.
What can be had is that each change is either saved in a window, or its client is told of that window.

| boundary | verdict |
|---|---|
| The highest that `expiring_before` has been | It runs on through time that has no records. A table whose retention was lengthened could then never load its history |
| The cutoff alone, waiting for every change | Exact, but constant changes stop it |
| Make changes wait while retention takes a step | Exact, but a write could wait for as long as a roll-up takes to save, which may be an hour |
| Always announce the next cutoff first | Every change in that second would be in doubt, though most could simply be waited for |
| **The cutoff, and an announcement only when it has to wait** | Chosen. Only this one was built |

The cutoff never moves back, and waits for every unsaved change. When due records have to wait, the clock logs where they end, and the last restatement so far. `ClockState::retained_from()` is then that end.
The records go once that restatement is saved, whatever came later. A longer retention withdraws the announcement, which only gives more windows the change.

So a single change is judged exactly. One that comes while records wait for an earlier one may or may not reach their windows, and its warning says "perhaps".
A read or a subscriber may then get such a window with the change, and a later read without it. So the clock restates the times that its cutoff passes with a change unsaved, and subscribers get those windows again (perhaps-1).

**Holds.** A statement that must judge before it acts takes a `RetentionHold`. Its release names the next restatement, so the records stay until that is saved, with no timer.
A change of a dimension uses the release alone. Waiting for its restatement would have done too, but each write would then force one. The only timer left is the lease of a holder that has died, which is in the log and goes by the cluster's time.

**Stacks.** The first idea was to refuse records for every stacked window that the cutoff cuts. That would refuse a late record of New Year's Eve under a yearly view, though its source could still give the year.
Keeping the source's windows until a record takes the cutoff past them is right, but keeps them for good if the records have stopped. So the clock then moves the cutoff to the window's end, and remembers where the last record was, or overlapping windows would lead it on without end.
