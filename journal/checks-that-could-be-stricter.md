# Checks that 0.6's breaks loosened more than they had to

Each of these old checks was wrong once the system refused or waited. A second reader found that the replacements excused more than the manual does, so they were tightened.

| check | it excused | it now excuses | what it can still hide |
|---|---|---|---|
| `VACUUM` ends a subscriber, in the simulation | Any that ever dawdles, or that is over a minute old | One that has just stalled for 5 s. Or one that is a minute old, if an erasure is too, and faults struck within that minute | A needless end late in a long run of faults |
| The fault run's last restore | Any copy's lost receipts, by always passing `--erasures-of-copies=ignore` | A first try without it may fail only for a dropped copy, and only if a drop overlapped a fault | A healthy drop in a run that also has an unhealthy one, since all copies have one name |
| A backup that "upgrade has been finalized" outruns | Any | One that overlaps the recorded finalizing | |
| A `clear` in a topic | Any, in a run whose topic may be cut | One after a real cut, of windows no later than the first remaining message allows for | A sender that overstates that bound in its headers |
| [An empty window that a write keeps open](bugs/sim-19-check-of-a-window-that-a-write-keeps-open.md) | Any, on a stale notice of the hold | None that a subscriber had been told was closed | One that closed just before the read |

## Remedies that did not work as planned

- **Counting from the start of `VACUUM`.** Nodes begin it by themselves, so no client knows the start. The first erasure is the bound that the model has.
- **Allowing a `clear` only for windows whose messages are gone.** Seeds 57 and 283 failed that check, and the sender was right in both. In the first, Kafka had deleted only aborted messages, which nobody can tell afterwards. The second failed until the check went by the bound in the first remaining message, which also counts windows without rows.
- **Asking the clock during the read.** Its answer may be later than the read's, and would fail a sound run. Asking first would spoil the reads that test a stale node. Both were rejected by reasoning, and not tried.
