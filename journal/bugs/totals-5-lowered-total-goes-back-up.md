# A total that an erasure had lowered went back up

- **Found by** a second reader of [Totals follow their sources](../totals-follow-their-sources.md), before any release had it.
- **How it showed.** `erase` named a total as lowered, and reads showed it so. Its source's windows then expired before the total was saved, and it had the erased share again for good.
  In a simulated run, a total of 0 went back to 394. On three nodes with a source retention of 30 s, reads saw a window go back up 8 times in 60 erasures.
- **Cause.** A source's windows wait only for the erasures that came before they were offered to retention, which is up to ten minutes before they are due.
  A source with `retention = 'forever'` offered all its windows, so giving it a retention just after an erasure lost that erasure everywhere: 0 went back to 398.
- **Fix.** A roll-up without a retention offers nothing. An erasure that finds a total's source offered keeps its own hold on it until the total is saved. Both go by `soon_due_before()`.
  In the same run no window went back up. Those erasures took 1.0 s instead of 0.16 s, and the source kept its windows for up to 53 s.
- **What is left.** A call that fails holds nothing, and windows that are overdue when the call begins are not held. Reads can show those totals lowered until the source's windows are gone.
  No successful call claims them, and subscribers read them again.
- **Tests.** Stacks.ALoweredTotalStaysSoThoughItsSourceWasAboutToExpire and Stacks.ASourceThatWasKeptForEverWaitsForThatToo.
