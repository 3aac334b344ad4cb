# On full disks retention frees nothing, and backups failed

- **Found by** a model tester of the operator's tools.
- **How it showed.** With 100 MiB free on each node, records stayed past their time, and a backup said that the clock had no majority.
- **Cause.** A cutoff is a log entry, and a full log takes only the catalog's. A read of the clock waited for that entry.
- **Fix.** A clock whose log is full answers reads from what it has committed, so backups go on. Retention is still open. Exempting the clock is not enough,
  since each partition logs the cutoff too, behind any records that its followers refuse. Those can be 16 MiB a group, more than the reserve on a node with many, so
  taking them needs a budget for the whole node. Seals must pass too, or a window would expire before its final. That was not built.
- **Cost.** None.
- **Test.** test_a_backup_goes_on. Expected to fail: test_retention_goes_on.
