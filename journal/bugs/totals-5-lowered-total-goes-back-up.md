# A total that an erasure had lowered went back up

- **Found by** a second reader of [Totals follow their sources](../totals-follow-their-sources.md), before any release had it.
- **How it showed.** `erase` named a total as lowered, and reads showed it so. Its source's windows then expired before the total was saved, and it had the erased share again for good.
  In a simulated run, a total of 0 went back to 394. On three nodes with a source retention of 30 s, reads saw a window go back up 8 times in 60 erasures.
- **Cause.** A source's windows wait only for the erasures that came before they were offered to retention, which is up to ten minutes before they are due.
  A source with `retention = 'forever'` offered all its windows, so giving it a retention just after an erasure lost that erasure everywhere: 0 went back to 398.
- **First fix.** A roll-up without a retention offered nothing, and an erasure that found a total's source offered kept its own hold until the total was saved. That left a call that failed, and windows that were overdue when the call began.
- **Fix.** [No saved window expires while an erasure is under way, or while a roll-up on it lacks one](../erasures-hold-saved-windows.md), also if the call has failed.
- **A paused call.** A call whose node was paused for over a minute lost its holds. If the source's windows expired meanwhile, it woke and named the total as lowered, though that kept the share. It now compares each cutoff with the one that it judged by, and fails with `57P03` if one has moved. The next call says which totals stay.
  Judging again within the call was not chosen: it cannot tell which rows it had blanked in time. Stacks.AnErasureThatIsPausedUntilItsSourceHasExpiredDoesNotSayThatItLoweredTheTotal fails without this.
- **Tests.** The two tests of totals in `ExpiringWindows`, which fail without it (the one amid erasures because the windows then do not expire in time), Stacks.ALoweredTotalStaysSoThoughItsSourceWasAboutToExpire and Stacks.ASourceThatWasKeptForEverWaitsForThatToo.
