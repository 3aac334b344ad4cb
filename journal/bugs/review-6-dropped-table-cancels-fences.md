# One dropped table cancelled the other tables' fences

- **Found by** a model's review of the code.
- **How it showed.** ALTER of two tables succeeded though a partition had not logged the epoch.
- **Cause.** when_all cancelled the other fences at the first 42P01, which was taken for success.
- **Fix.** Each fence runs to its own end, and the first real failure is reported.
- **Cost.** None.
- **Test.** FenceTest.ATableThatIsDroppedLeavesTheOtherFencesRunning.
