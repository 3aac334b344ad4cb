# Checks that 0.6's breaks loosened more than they had to

Each of these old checks was wrong once the system refused or waited. A second reader found that the replacements excuse more than the manual does. They are still to be tightened.

| check | what it could hide | remedy |
|---|---|---|
| The simulation lets `VACUUM` end any subscriber that dawdles, or that is over a minute old | `VACUUM` ending a healthy reader at once | Count from the start of `VACUUM`, or from a real stall |
| The fault run's last restore always passes `--erasures-of-copies=ignore` | Receipts lost at a healthy drop | Try without it, and repeat only on that error after a fault |
| `OUTRUN_BACKUP` excuses "upgrade has been finalized" | A backup that starts again for no reason | Require a finalization that overlaps it |
| The simulation allows a `clear` anywhere in a run whose topic was cut | A needless `clear` | Allow it only for windows whose messages are gone |
| [An empty window that a write keeps open](bugs/sim-19-check-of-a-window-that-a-write-keeps-open.md) | A closed window that is wrongly empty | Ask the clock during the read |
