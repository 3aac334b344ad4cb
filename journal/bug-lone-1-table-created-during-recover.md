# A table that is created while `recover` runs never starts (open)

- **Found by** a model tester of the fix of [tools-41](bug-tools-41-view-placed-on-nodes-given-up.md). 0.3.0 has it too.
- **How it showed.** Two of three nodes were lost, and a client kept trying `CREATE TABLE`. That succeeded during `recover --accept-loss`, the table's writes got 503, and `recover` ended
  15 s later with "still waiting". A second `recover` mended it.
- **Cause.** The catalog takes changes as soon as it resumes, and hears whom `recover` gave up only a moment later. A table made in between names those nodes' real lineages, and waits for them.
- **Fix.** None yet.
- **Cost.** None.
- **Test.** `test_a_table_whose_creation_is_being_retried_during_recover_runs` is expected to fail.
