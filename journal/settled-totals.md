# Settled totals

This design was [given up](totals-follow-their-sources.md) after 0.5.1.

**Problem.** A total on top of a roll-up by the key keeps an erased share once its records have expired. From then on it is the only copy of that share, but its saver, its readers and a restore still took it for something that they could compute again ([totals-2](bugs/totals-2-expired-total-computed-again.md)).

| option | verdict |
|---|---|
| A restore keeps every total before the cutoff | It would lose a correction that only the source had saved, and the original cluster has the bug too |
| Pass over changes of dimensions that the view does not join | It mends the run that failed, but a correction does the same |
| The cutoff waits for stacked savers, and totals before it are frozen | A change that comes while records wait can reach the source and not the total, so the two would disagree for good. A stack would also slow retention |
| Only wait before erasing | The history of changes is folded, and later names the total again |
| **A mark for each stacked roll-up that never moves back, and a wait for it** | Chosen. Only this one was built |

The mark follows the cutoff, but stops at the first change that the roll-up has not saved, and while it has not saved an erasure. So no change is dropped, and the wait comes about once for each window of the total.
It does not stop at the last saved window, or every erasure would wait for a new roll-up to save its history.

The first guesses were a race between a restore and its savers, and a stale watermark of the saved windows' table. The backup of a failed run ruled out the second, and showed the unsaved change.
