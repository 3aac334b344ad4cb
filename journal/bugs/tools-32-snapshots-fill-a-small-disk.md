# Snapshots filled a small disk, and its node never started again

- **Found by** a model tester of the operator's tools, on a small real file system.
- **How it showed.** A node with 530 MiB fetched three files of 230 MiB at once, stopped at the next change of the catalog, and failed every start.
- **Cause.** Each file was checked alone against the free space. `incoming/` was emptied only after the log's first write.
- **Fix.** A snapshot is fetched only if all of it fits beside what the other fetches have yet to write, and gives up if something else takes the room. A node deletes `incoming/` and `trash/` before it opens the log.
- **Cost.** None.
- **Test.** PushingBack.SnapshotsThatFitOnlyOneAtATimeDoNotFillTheDisk and FullDisks.ANodeStartsOnADiskThatScrapsHaveFilled.
