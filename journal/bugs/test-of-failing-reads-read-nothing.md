# The test of failing reads sometimes read nothing

- **Found by** a model, running the tests under load.
- **How it showed.** In one run of five, `test_the_node_stays_up_and_gets_over_it[read]` waited in vain for a read to fail.
- **Cause.** A count of the failures after each step showed that the writes and `VACUUM` fail no read, against 21 to 234 calls of each other kind. Only the one query of the audit log did, twice. It fetches each segment from the first node to offer the longest copy, so a victim that lags or answers late reads nothing.
- **Fix.** The test repeats the query while it waits. The preloaded library always fails the first call, which had depended on the first value of an unseeded `random()`.
- **Test.** `tests/recovery/test_failing_disk_calls.py`.
