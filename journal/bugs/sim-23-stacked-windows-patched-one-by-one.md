# A stacked roll-up's windows were patched one by one

- **Found by** seed 850 of 4b650ec4, the only one of 3,600 to fail.
- **How it showed.** Several erasures changed 74 saved windows of a sliding roll-up, two views above the table. Its subscriber was told within 60 s that they had changed, but still had the old rows when the minute was over. No message was wrong.
- **Cause.** A maximum cannot be subtracted, so the patcher read the source again, and did so for each window by itself. Each such read went through both views below, and took 0.7 s on that seed's slow workers. Some thirty windows were patched before any was sent, so the subscriber heard nothing for 22 s at a time.
- **Wrong guesses** were the changing retention, which never moved the cutoff, and the waits of the new read queue, in which these pulls spent no time.
- **Fix.** Windows that touch each other are read together, for all their changed groups. The check is as it was. The fix shifts that seed's schedule, so the seed cannot confirm it.
- **Held by** `PatchedStacks.WindowsThatLoseTheirMaximumAreReadAgainTogether`, which counts the leaders' steps.
