# With under 1 GiB of free disk, filtered subscribers got their finals late

- **Found by** a model tester of the fixes to the subscribers.
- **How it showed.** The last of 100 prompt subscribers had each final after 15 s.
- **Cause.** One whose window found room neither in memory nor on disk slept for a second, however soon memory was freed.
- **Fix.** They queue, and each is woken when there is memory.
- **Cost.** None.
- **Test.** `Results.WithNoRoomOnDiskFilteredFinalsGoAsSoonAsThereIsMemory`, which fails without the fix.
