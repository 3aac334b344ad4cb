# A window came as `final` after progress had passed it

- **Found by** the simulation, in one seed.
- **How it showed.** A window closed without rows, and a dimension's change gave it some. Its subscriber resumed just as a partition lost its majority, and got the window as `final` instead of `restated`.
- **Cause.** The subscription asks the partitions for changes that no restatement has yet, and took one that did not answer for one without any.
- **Fix.** It tries again until all have answered.
- **Cost.** A resumed subscriber's missed finals wait while a partition has no majority.
- **Test.** None but that seed, which failed on two builds without the fix and passed with it.
