# `watch --finals` did not count a window that first came as restated

- **Found by** a model, testing the clients. 0.5.0 has it too.
- **How it showed.** A closed window had taken a late record. `millrace watch --from ... --finals 1` printed it, and did not end.
- **Cause.** The command counted by status.
- **Fix.** A restated window counts too if it moves the cursor on.
- **Test.** `test_watch_counts_a_window_that_it_first_gets_as_restated`.
