# Large finals stayed on disk after they were sent

- **Found by** a model tester of the fixes to the subscribers.
- **How it showed.** Spill files grew by 14 MiB with each window of history, until the subscription ended with `53100`.
- **Cause.** A run of history is trimmed by the memory that its windows take, and one on disk takes almost none.
- **Fix.** It lets go of such a window before it reads the next. A subscriber that is still sending it keeps it until then.
- **Cost.** None.
- **Test.** `Results.AWindowThatWasTooLargeForMemoryLeavesTheDiskOnceItIsSent`, which fails without the fix.
