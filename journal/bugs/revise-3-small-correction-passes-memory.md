# A small request that corrects large records takes a node past `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** 70 kB of corrections for 3,000 records of 400 kB reached 629 to 689 MiB of 512.
- **Cause.** Each partition copies 4 MiB of stored rows at a time into its log and its aside table. Admission counts only the request.
- **Fix.** Searches for stored versions take turns on the whole node, and one that copies much keeps its turn until its entry is committed. Flushes of long text and abandoned excerpts had as large a part: see [the design](../memory-of-many.md).
  Earlier attempts limited each partition alone, and gave 615 and 571 MiB.
- **Cost.** Small nodes run fewer such searches at once.
- **Test.** `test_a_small_request_that_corrects_large_records`, seen to fail.
