# An erasure holds all the saved windows that it can change

**Problem.** An erasure blanks rows in a roll-up's saved windows. The roll-ups on it, and its publications, must then read those windows to pass the erasure on. If the windows expired first, a total that reads had shown lowered went back up ([totals-5](bugs/totals-5-lowered-total-goes-back-up.md)), or a destination kept an erased row ([retention-2](bugs/retention-2-erasure-of-an-expiring-saved-window.md)).
Three mechanisms narrowed this: the saver's rounds, the sender's rounds, and a wait at the end of some calls. All had the same gap. So that a stream of erasures could not stop retention, windows waited only for the erasures before some moment, and a later one could still change them.

| option | verdict |
|---|---|
| Hide due windows from readers, and keep them on disk for followers, as [records are](table-of-holds.md) | Not built. `VACUUM` needs later erasures to blank the hidden windows too, so a total that is computed from them shows an erasure that they do not wait for |
| Stop a publication whenever a changed window is gone | Steady erasures stop healthy publications |
| Have the records' clock, which knows every follower, grant each step of the cutoff | Not built. A grant has to be taken back when the retention is lengthened, across two clocks |
| An erasure always waits while due windows do | A dead destination would hold up erasures for a day |
| **No window expires while an erasure is under way or unfollowed. New erasures wait, but only for followers that are advancing** | Chosen |

The rule has no exception, and lives in one place: the hold table of the saved windows' clock (`partition/clock/erasure_marks.h`). A call registers there before it judges anything, and ends with the number of its restatement. Followers report the numbers that they have. These are plain facts, so no order of reads and reports matters.
A call that fails after it may have blanked rows stays registered. When windows fall due, the roll-up's saver finds it, has all windows without records restated, and ends it with that number.

**Progress.** While due windows wait, a new call is admitted only if some follower that is behind has not advanced since they began to wait, or for five minutes. So a dead destination delays no erasure, and a slow one delays them for one of its rounds.
A publication's hold still expires, and it then stops if it has missed an erasure.

**Cost.** Each call makes two more requests to the clock of each roll-up that it can change. It no longer waits for totals at its end, which took 1.0 s instead of 0.16 s when their sources were nearly due.
A dead publication now holds saved windows only if it lacks an erasure.

**What it rests on.** A call whose process is paused for over a minute counts as failed. If it then wakes and blanks more rows, they are held again only from its next renewal or its end, so it fails if any window has expired meanwhile. Subscribers are still told if that changes a total (`export/unheard_changes.h`).
