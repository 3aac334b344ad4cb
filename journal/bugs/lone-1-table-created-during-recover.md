# A table that was created while `recover` ran never started

- **Found by** a model tester of the fix of [tools-41](tools-41-view-placed-on-nodes-given-up.md). 0.3.0 has it too.
- **How it showed.** Two of three nodes were lost, and a client kept trying `CREATE TABLE`. That succeeded during `recover --accept-loss`, the table's writes got 503, and `recover` ended
  15 s later with "still waiting". A second `recover` mended it.
- **Cause.** The catalog takes changes as soon as it resumes, and hears whom `recover` gave up only a moment later. A table made in between names those nodes' real lineages, and waits for them.
- **Fix.** If groups still wait 3 s after it has resumed the others, `recover` resumes those that are new since its first survey and wait only for nodes that it has just given up. Every survivor
  must be recognised and have seen no term, so there is no loss to announce.
- **Cost.** One that ends with groups still waiting takes 3 s longer. The new table's writes wait those 3 s.
- **Test.** `test_a_table_whose_creation_is_being_retried_during_recover_runs` failed before.
