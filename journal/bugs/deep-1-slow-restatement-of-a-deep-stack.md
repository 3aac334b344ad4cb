# An erasure took over a minute to reach a subscriber of a deep stack (open)

- **Found by** the simulation, in one of 1,000 seeds, under wild faults.
- **How it showed.** The view slid over two stacked roll-ups. A minute after the faults had ended, its subscriber still held a window without an erasure.
- **Cause.** Not established. The log shows no skipped change: the subscriber was still being sent restated windows, at about four a second, and had yet to reach that one. The window was far from the cutoff.
- **Fix.** None.
- **Test.** None. The seed passes since other changes shifted its schedule.
