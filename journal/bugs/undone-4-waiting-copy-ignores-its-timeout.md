# A `COPY` that waits for memory ignores its timeout

- **Found by** a model tester of the fix of [last-5](last-5-copy-waiting-for-memory.md). 0.3.0 has it too.
- **How it showed.** With `statement_timeout` at 1 s, a row of 900 kB waited 30 s for room, and ended with `53400`.
- **Cause.** Only its writes are timed and can be cancelled, not the reading of its input.
- **Fix.** Reading the input is now timed and guarded as a write is. The fear that the guard and the reading would both use the connection was unfounded: the guard only flushes, and a `COPY` has nothing to send.
- **Cost.** None.
- **Test.** `test_a_copy_that_waits_for_memory_obeys_its_timeout_or_a_cancel`.
