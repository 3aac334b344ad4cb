# A merger copied the same unusable panes again and again

- **Found by** a second reading of [the rule for sealed panes](holds-2-writer-cut-off-from-the-clock.md#panes-that-a-merger-did-not-pull), before any release had it.
- **How it showed.** If panes named a reading that the table's clock had lost, their views got no finals. The merger made 3,838 copies in 10 s. It takes a clock that has gone back to old disks, since an accepted loss raises its version.
- **Cause.** The merger dropped such panes, and then began to restore the set from the start. That asks its followers, which had the same panes.
- **Fix.** Once it has dropped them, it starts the set without panes.
- **Test.** `Restarts.PanesThatAreAheadOfAClockWhichHasGoneBackAreComputedAgain`.
