# One node's failing flushes stopped a table's writes

- **Found by** a model tester of the storage.
- **How it showed.** With every sync of a component failing on one node, no write was acknowledged once its memory was full.
- **Cause.** Unflushed rows held all the node's writes long before its log was full, and only the log and free disk made a leader unfit.
- **Fix.** A node on which two flushes or merges fail while it has no room is unfit to lead until it has room again. The rule is the node's, not a
  partition's: one faulty folder can hold all the memory, also as a follower. At first, a write that was already waiting for that memory stayed
  for 20 s after the handover. It is now sent away within a second, as from a full disk.
- **Cost.** Writes wait for the two failures and the handover, a second or two.
- **Test.** `tests/recovery/test_failing_storage.py`, and IntakeTest.ANodeThatCannotFlushSoonSendsRequestsAway.
