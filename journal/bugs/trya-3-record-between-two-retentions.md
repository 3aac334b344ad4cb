# A record that a longer retention let in never reached its roll-up

- **Found by** a model tester. 0.5.0 does the same.
- **How it showed.** A script lengthened a table's retention, sent a late record, and shortened the retention again at once. The record was `saved` and then deleted, and the roll-up lacked it for good. With a pause of 2 s it counted.
- **Cause.** Each partition tells the clock a time before which it will take no record, and retention keeps the roll-ups' records from there on. A longer retention voids that promise, but the clock still trusted the last report when the short one came back. Reading showed a second way: a clock whose own catalog skipped the longer retention let the partitions take it on, and never moved its own edge back.
- **Fix.** A report counts only under the epoch in which it was made, or an earlier one. The report that brings the clock a new epoch also moves the edge back to what that epoch's retention keeps. No format changes, and it needs only the clock's leader to be upgraded.
- **Not chosen.** A partition could leave its pending changes out of what it reports as due. But the cutoff is the table's, so another partition's record would take it past them.
- **Test.** test_a_record_that_a_longer_retention_let_in_counts_if_that_ends_at_once, which failed in all four tables. AReportFromAnEarlierEpochRulesOutNoChange and ALongerRetentionThatOnlyAnotherNodeHasSeenSparesARollupsRecords cover each half.
- **Cost.** After a table's epoch has risen, its roll-ups and publications can hold retention for one more step, which is at most 10 s.
