# A subscriber skipped finals that retention removed while its node was cut off

- **Found by** a model tester of the operator's tools.
- **How it showed.** 24 of 48 subscribers went on at a later window, with no error.
- **Cause.** A reader goes on with old marks when the clock is out of reach. A survey did not return the partitions' cutoff, so deleted windows were taken for
  empty.
- **Fix.** A survey returns the cutoff, and the time before it counts as having records. The pull for that time then fails, and the reader gets new marks. The
  first test healed the cut at one moment and passed without the fix, so it tries ten.
- **Cost.** One field in a survey's reply.
- **Test.** `HealedAfterSeconds.AReaderWithOldMarksDoesNotTakeDeletedWindowsForEmpty`.
