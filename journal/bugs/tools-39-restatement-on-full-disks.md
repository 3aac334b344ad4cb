# A restatement on full disks stopped retention, backups and reads of a view

- **Found by** a model tester of the operator's tools.
- **How it showed.** With 200 MiB free, `CALL restate` was taken and never ended. The table had a roll-up, so no record expired, and the disks never got room again. 0.3.0 does the same.
- **Cause.** The clock's log takes commands on a full disk, but the partitions take no records. And retention stood still altogether until every roll-up had saved what each restatement changed.
- **Fix.** Leaders tell the clock whether they take records, and it refuses the call with `57P03` while one does not. If disks fill once it has been taken, retention goes on up to the windows that it may change.
  On six nodes, it did so both beside a restatement that could not finish and beside a roll-up that could not save. Backups, and reads of the period's windows, still wait for such a restatement.
- **Cost.** One field in the nodes' reports. A call can also be refused in the moment before a full node hands over what it leads.
- **Test.** `test_a_restatement_is_refused_until_there_is_room`, seen to fail, and `TimekeeperTest.ARollupKeepsOnlyTheWindowsThatARestatementMayChange`.
  `FullDisks.ARestatementEndsThoughDisksFillOnceItIsTaken` is expected to fail.
