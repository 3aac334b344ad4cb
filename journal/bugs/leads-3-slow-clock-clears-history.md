# A slow clock cleared a destination's history

- **Found by** a model, testing 0.5.0.
- **How it showed.** A table was lost whole. Its publication, on a node that was a day slow, cleared 22 windows whose records had expired.
- **Cause.** It guessed the lost cutoff from the node's own clock.
- **Fix.** It waits for the cluster's time, and takes the latest that this can be.
- **Cost.** None.
- **Test.** `test_a_publication_goes_on_without_its_cursor_and_leaves_expired_windows_alone[1]`.
