# A small request that corrects large records takes a node past `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** 70 kB of corrections for 3,000 records of 400 kB reached 629 to 689 MiB of 512.
- **Cause.** Each partition copies 4 MiB of stored rows at a time into its log and its aside table. Admission counts only the request.
- **Fix.** None yet. Starting no search while 2 MiB of findings were undecided gave 615 MiB. Also allowing each partition only one large uncommitted entry gave 571. Both were taken out again: the limit must be for the node, and not for each partition.
- **Cost.** None.
- **Test.** Expected to fail: `test_a_small_request_that_corrects_large_records`.
