# One function says which windows have changed

**Problem.** A design review found that fifteen files consulted losses, erasures or unsaved changes directly, and that `WindowReader::note_changes` alone combined five rules.
A join to the previous record would have to widen the times in each of them. The rules had also drifted apart:

- A subscriber that passed an accepted loss went by the changes of records alone, and so missed the erasures of saved rows in the same restatements. This was found by reading, and no test showed it.
- Only a window's label asked whether the view joins a dimension that had changed. Savers patched, and subscribers read again, the windows of views that do not.
- A reader doubted every saved window after a loss, while the saver went by the loss's own start.

| option | verdict |
|---|---|
| A function that returns one set of windows | Subscribers need each change's seal for `restate_within`, and savers need to know which changes the logs can supply |
| A function that returns a set for each purpose | It runs for each subscriber at each restatement, and most sets would go unused |
| **A list of stretches, each with its cause, from which callers select** | Chosen. Only this one was built |
| Also sending a loss through the follower of changes | Not done. Finals must stop while a loss is sent, since it can void them. The loss follower keeps the sending, and no longer decides which windows |

Two things really differ between a subscriber's copy and a saved one, so the function is told which it is asked about. The reach of a new kind of join goes in `Dependencies` and `effect_of`.

**Comparison.** The old rules ran beside the new one in 200 seeds, with the filter by dimension off ([the patch](patches/old-rules-beside-changed-windows.patch)). The new one never named fewer windows.

| caller | comparisons that were not empty | the new one named more |
|---|--:|--:|
| A reader's labels | 104,326 | 0 |
| A reader's outdated windows | 45,536 | 223, all with pending changes, which are now joined with the numbered ones that they touch |
| A saver, of which 49 after a loss | 5,406 | 0 |
| The changes that the logs cannot supply | 59 | 9, all beside a loss, which now counts as such a change |
| A subscriber's altered, announced, read and reduced windows | 35,202 | 0 |
| The loss follower | 213 | 0 |

The filter by dimension is a change of behaviour, so it was judged by the simulation's model instead. What it saves was not measured.

**Lines.** The review expected to delete 400. That was a wrong guess: `src/window` gained about 320 and lost about 195, without tests. The callers' rules were short, though scattered, and the new header is mostly their explanation.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Which windows have changed

Readers, savers and subscribers all ask `changed_windows` (`definition/changed_windows.h`). It is a pure function of the catalog, a view, the clock's marks and a span of restatements.

| cause | the clock's record of it | what it reaches |
|---|---|---|
| Records | `changes`, and the partitions' pending changes | The closed windows of those times. A stacked roll-up's saved window is also outdated by a change that came while it was open |
| A dimension | The same | The same, but only in views that join that dimension |
| A new meaning, as after a change of time zones' rules | `changes` and `last_unlogged` | All retained windows. No change log tells how, so they are computed whole |
| An accepted loss | `changes` and `losses` | What it may have taken, and every saved window from the cutoff on. It may also open windows again |
| An erasure of saved rows | `erased_windows` and `cut_windows` | Roll-ups by the key, and all views on them. Such a roll-up saves again only the windows in which the key keeps a share. `cut_windows` also has subscribers read saved windows that have missed a change |

Every change of records or dimensions passes through one function there, `effect_of`, which says which times of a view's input it affects.
