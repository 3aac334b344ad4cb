# A window was revised, and came as `final`, after progress had passed it

- **Found by** the simulation, in one seed.
- **How it showed.** Progress passed a window that `HAVING` had left empty. The subscriber resumed from an earlier cursor while two partitions had no majority. It got that window as `incomplete`, and then as an empty `final`.
- **Cause.** The new node could not compute the closed window, so it revised it like an open one. A window that has had a revision always gets a final.
- **Fix.** A resumed subscription sends no revision of a window that the watermark had passed when it resumed.
- **Test.** `Faults.AResumedSubscriberGetsNoRevisionOfAWindowThatProgressHasPassed` in `src/window/tests`. It needs a follower that takes over one seal behind: a merger without panes revises nothing.
