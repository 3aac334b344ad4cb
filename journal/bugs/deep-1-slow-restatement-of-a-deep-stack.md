# Scattered changes took over a minute to reach a subscriber of a deep stack (open)

- **Found by** the simulation, in one of 1,000 seeds, under wild faults.
- **How it showed.** The view slid over two stacked roll-ups. A minute after the last change, its subscriber still held a window without an erasure. It had been told in time that the period had `changed`, so the promise held, but the rows were late.
- **Cause.** `ChangeFollower::send` starts a new read for each run of changed windows, one after another. While the roll-ups underneath have yet to save the changes, each read patches both of them, which takes dozens of round trips.
  A rerun of the same scenario, traced in a debugger, showed a new `History` for every one to five windows, at about 0.6 s each with messages that took up to 20 ms. All subscribers of the node shared two turns for such reads.
  In the failing run one pass took 37 s. The window had been sent within 30 s before that pass began, so it waited for the next one.
- **Wrong guess.** That two subscribers of the view were evicting each other's `History` at every turn. The reads were just as short with one.
- **Fix.** None. One read could cover runs that are close together, and skip the windows between them. That pays only where windows are small, so it needs the size of a window before it is read.
- **Test.** `test_small_windows_that_change_together_are_read_together` counts the reads, and is expected to fail.
