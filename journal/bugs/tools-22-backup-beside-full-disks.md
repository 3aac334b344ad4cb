# A backup failed while some partitions' disks were full

- **Found by** a model tester of the operator's tools.
- **How it showed.** After 31 s it said that a partition had no majority, though every node was up and queries answered.
- **Cause.** It waited for each partition to log the clock's watermark, and a full log takes no entry.
- **Fix.** It waits 2 s for that, and then saves the least seal that a partition has. No final was published beyond it.
  Reading a view waited for the same watermark without end. After 2 s it too goes by the least seal, and computes from the table; later windows are `provisional`.
- **Cost.** A read of a view that scans the table, or waits a second for a merger, asks the leaders once more.
- **Test.** test_a_backup_goes_on_while_the_watermark_runs_ahead_of_full_partitions, which failed before, and `test_a_view_is_read_while_the_watermark_runs_ahead_of_full_partitions`.
