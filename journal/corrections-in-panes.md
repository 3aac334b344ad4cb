# Taking corrected records out of panes

## The problem

A correction first made its stretch stale, so every pane set read it again. At 15,000 corrections a second over ten minutes, that is every pane in every round: 900 million records each two seconds.
Subscribers of changes also got whole windows, since a pane that is read again cannot be compared by group.

## Options

| option | verdict |
|---|---|
| Keep the two or three best values of each extreme | It taxes every record of every table on the leaders' hottest path, and only makes the reading rarer. It was [added later](cost-of-changes.md) for some tables |
| Mark single cells stale, and read them in a later round | Every reader, follower and cached file would have to know of panes that are right but for a few cells |
| Read the cells from the present snapshot, and undo later changes from the change log | A maximum cannot be undone, so it would take a filter by key in the scan |
| Rewrite each touched pane | Simple, but a view by meter would copy millions of cells to its followers for one correction |
| **Negative deltas, and lost cells read within the same round from kept snapshots** | Chosen. The planner sees either a complete answer or a marked stretch, as before |

If one record in a hundred is corrected, one cell in a hundred loses its maximum, whatever the size of the groups. A correction that leaves a state's input alone loses nothing, since its added and removed cells are equal.
That rule is sound only for net changes: after `5 → 9 → 3` both have the maximum 9. So leaders first cancel the rows that came and went.

A set without `count(*)` may not know whether a group still has records. Such a cell is read again too.

## What went wrong

The seeded test of late records, once it also deleted, showed that a subscriber which reads its changed windows kept one whose records were all deleted. A read skips windows without records, which until then only a loss could produce.
