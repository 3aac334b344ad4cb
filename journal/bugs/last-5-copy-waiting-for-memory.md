# A `COPY` that waited for memory was taken for silent

- **Found by** a model tester of the fix of [paused-9](paused-9-upload-waiting-for-memory-was-passed.md), which had mended only HTTP. 0.3.0 has it too.
- **How it showed.** With a `feed_timeout` of 2 s, a row of 900 kB waited 6 s for the room of two slow uploads, and was `late`.
- **Cause.** The `COPY` did not tell its feed of the wait.
- **Fix.** It does, as an upload does.
- **Cost.** None.
- **Test.** `test_a_copy_that_waits_for_memory_is_not_taken_for_stalled`, seen to fail.
