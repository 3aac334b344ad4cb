# A clock that empty nodes resumed could delete by a stale retention

- **Found by** a model developer, as a cost of the fix for [tools-28](tools-28-empty-nodes-resume-unannounced.md).
- **How it showed.** A survivor had missed the lengthening of a retention. Its clock resumed with two empty nodes while the catalog could not, and deleted the table's records.
- **Cause.** Only `recover` made clocks wait for the catalog. The clock's own record of the catalog's version was lost with the disks.
- **Fix.** A clock's leader lets nothing more expire until its node has confirmed the catalog since it took over. A catalog confirms nothing before it has resumed.
- **Cost.** After a clock's failover, retention pauses for a heartbeat, or for as long as the catalog has no majority.
- **Test.** test_a_clock_that_empty_nodes_resume_deletes_nothing_before_the_catalog_answers, which failed before, and
  TimekeeperTest.NothingExpiresUntilTheLeaderHasConfirmedTheCatalog.
