# Scattered changes took over a minute to reach a subscriber of a deep stack

- **Found by** the simulation, in one of 1,000 seeds, under wild faults.
- **How it showed.** The view slid over two stacked roll-ups. A minute after the last change, its subscriber still held a window without an erasure. It had been told in time that the period had `changed`, so the promise held, but the rows were late.
- **Cause.** `ChangeFollower::send` starts a new read for each run of changed windows, one after another. While the roll-ups underneath have yet to save the changes, each read patches both of them, which takes dozens of round trips.
  A rerun of the same scenario, traced in a debugger, showed a new `History` for every one to five windows, at about 0.6 s each with messages that took up to 20 ms. All subscribers of the node shared two turns for such reads.
  In the failing run one pass took 37 s. The window had been sent within 30 s before that pass began, so it waited for the next one.
- **Wrong guess.** That two subscribers of the view were evicting each other's `History` at every turn. The reads were just as short with one.
- **Fix.** All the runs of a restatement are one read, so the roll-ups underneath are patched once for many. It reads across the gaps between them for as long as that takes at most three times its quickest stretch, and never scans a gap's records for a view on the table.
  The seed that showed it no longer plays the same scenario, so the delay on a deep stack was not measured again.
- **Tests.** `test_small_windows_that_change_together_are_read_together`, and SharedReads.ScatteredChangesAreOneReadThatSkipsTheTimeBetween.
