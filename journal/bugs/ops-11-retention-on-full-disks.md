# On full disks retention freed nothing, and backups failed

- **Found by** a model tester of the operator's tools.
- **How it showed.** With 100 MiB free on each node, records stayed past their time, and a backup said that the clock had no majority.
- **Cause.** A seal or a cutoff is a log entry, and a full log took only the catalog's. A read of the clock waited for that entry.
- **Fix.** Exempting those entries is not enough, since they stand behind any records that the followers have refused.
  - A leader with no quorum that has room takes no more records, and tells its followers how many bytes they lack. They take those from their node's reserve, which is one budget for all
    its groups. Large debts leave 32 MiB for the small ones, and those leave 2 MiB for votes and the catalog.
  - A full log ends its segment at a quarter of the free space, so that seals are recycled before they fill the disk. A leader with under 2 MiB logs none, where it used to log them without limit.
  - A lone full follower had the same fault. It is sent no entries and cannot copy its leader's new files, so it kept its old ones. It now takes the cutoff from the clock. That is committed, and
    a replica's header never names an earlier cutoff than its tree has, so it claims no deleted time if it comes to lead.
  - A clock whose log is full answers reads from what it has committed, so backups go on.
- **Tried.** On real processes under load, with the free space following what the nodes had stored and set to 60 MiB at once, writes stopped and resumed by themselves.
- **Cost.** Two fields of protocol 4. A full node that misses so many seals that it needs a snapshot fetches new files only once it has 256 MiB free.
- **Test.** `limits/test_full_disks_and_retention.py`, whose tests of retention and of a final failed without the fix, and three tests of the reserve in `pushing_back_test.cpp`.
