# suspects-10: a small view's finals wait for large views

- **Found by** a model tester on commit 6ac57f47.
- **How it showed.** Beside twenty alarms over four million meters, a count waited 13 to 29 s, and still 29.1 s just before the fix.
- **Cause.** "Large" had three definitions. The alarms' set had small answers, so it stayed in the lane of finals. But it had many groups, so it was merged in the background, and the lane waited for that.
- **Fix.** [One threshold, and a lane that is free once its answer is absorbed](../a-final-waits-for-its-own-set.md). A large set's own finals no longer run beside queries. The count now takes 0.1 s.
- **Tests.** `FirstFinals.OfASmallSetWaitForNoLargeOne` and `OfALargeSetGoBeforeHistory`, and `Decisions.ASetThatIsStillMergingSitsOutTheNextSealAndHoldsUpNoOther`.
