# A load that rode out a fault got no finals

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** `millrace feed` waited for paused nodes, saved every record, closed its feed and exited with 0. The watermark stayed where it was, on a healthy cluster.
- **Cause.** The clock takes medians only while it knows of a leader for every partition, and hears of a new one up to 0.5 s after that has acknowledged writes. Closing a feed discarded the times that were waiting.
- **Fix.** The clock notes how far the feed would have taken the watermark, and goes there once no partition is missing. Open feeds and running writes hold it back as after any close.
- **Left.** That note is in the memory of the clock's leader, as an open feed's waiting times are, so a failover in between drops it. Keeping it takes a new field in the clock's stored record, which was not tried.
- **Cost.** Older records that come afterwards are late, as they are after a load without a fault.
- **Test.** `ClosingWhileAPartitionIsMissing`. Three of its cases were seen to fail, three guard against going too far, and `ALoadCountsAfterAFailoverToo` is expected to fail.
