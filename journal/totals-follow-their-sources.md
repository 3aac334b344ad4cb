# Totals follow their sources

**Problem.** In 0.5.1, a saved total over a roll-up by the key kept an erased share once its records had expired ([settled totals](settled-totals.md)). It did so only by not being computed, so every path that can compute one had to know.
The bugs totals-1 to totals-4, trya-2 and stress-3 each missed a path. The wait that it needed before each erasure was sim-17.

| option | verdict |
|---|---|
| Mend each path | Three lines mended totals-3, and made two new wrong answers |
| Save each erased share as a row of its own | It keeps what was to be forgotten, and works only for sums |
| **A view on a view equals its query over its source, while the source has those windows** | Chosen. Whoever needs untouched totals defines the roll-up on the table |

That deleted 591 lines and added 115, without tests, of which `src/window` lost 198 and gained 20. With `settling.cpp` went the clock's two marks, 8 bytes of each change, two requests, and the waits in `erase`, `VACUUM` and backups.

**Cost.** Each erasure has every total computed again for as far back as its source goes, and reads of those windows use the source until that is saved. Narrowing it to the windows in which the key had rows was rejected: a call that is repeated after a failure finds none.
To name the totals that it lowers, `erase` also searches the source for the keys' rows.

On three nodes that shared four cores, 500 meters had 118 days in an hourly roll-up (1.4 million rows) under a daily total, and one was erased every second for 40 s. Each release ran three times, in turn, on a loaded machine.

| | 0.5.1 | now |
|---|---|---|
| Cores in use (0.13 to 0.18 without erasures) | 0.19 to 0.25 | 0.47 to 0.56 |
| `erase`, median and slowest | 0.21 to 0.22 s, 0.38 s | 0.17 to 0.22 s, 0.51 s |
| Delay of another view's finals, slowest | 0.23 s | 0.33 s |
| A read of the whole total just afterwards | 0.02 to 0.08 s | 0.27 to 0.72 s |

The total's subscriber had the last erasure within a second or so. Savers rest for three quarters of their time, but that read grows with the source's rows, and nothing larger was measured.

## When the source expires

The remedy as it was proposed had a gap. A read lowers the total at once, from the source. If the source's windows then expire before the saver gets there, the total goes back up, and subscribers do not hear of it. In a simulated run with a slow saver, 0 went back to 400.

| option | verdict |
|---|---|
| `erase` waits for the totals' savers | That is the wait of sim-17 again, and now for all history |
| The source keeps its windows while a total lacks any erasure | A stream of erasures would stop its retention for good |
| An erasure passes over the windows that are due | The saver may still compute them for an earlier one, and take the later one in unheard |
| **Windows wait for the erasures from before they were offered to retention, and subscribers are told of the rest** | Chosen. The table's own records are held in the same way |

This takes about 110 lines. By itself it left a wrong answer: a total missed an erasure if its source's windows had been offered already, though `erase` named it as lowered ([totals-5](bugs/totals-5-lowered-total-goes-back-up.md)).
So the first option is used after all, but only for those erasures. The call holds the source's retention anyway, and now keeps that hold until the total is saved.
That still left calls that fail, and overdue windows. [An exact rule](erasures-hold-saved-windows.md) has since replaced both.

## What 0.5.1 has left

Its totals may still have erased shares. Finalizing could take them all at once, which would make the rule hold without exception. It would also change billed totals by an upgrade alone, so they stay until something has them computed: the next erasure, a change in their time, a restore, or a reset of the retention.
The first and the last are refused until the operator has consented by finalizing. A restore says which totals it computes again.

Two paths would take such a share unheard, so the saver has subscribers read those windows again (`export/unheard_changes.h`). One is a folded history, which names old changes once more.
The other is an erasure of 0.5.1 that the saver had yet to pass at the upgrade. A test found that one by failing under load, with totals of 7 instead of 15. Such an erasure lowers the totals before any consent.

The first version noted those times in `erased_windows`. That had every other total of the table computed again, so they now go in `cut_windows`, which a total's saver does not follow.
