# A publication stopped after the loss of its table's clock

- **Found by** a model, testing 0.5.0.
- **How it showed.** It said that retention had removed windows, though it had sent them all.
- **Cause.** The cursor went with the clock, so it began again at its creation.
- **Fix.** After a loss of the clock it goes on with the windows that retention has left, if the cursor is gone, or if retention is further than the end of the publication's hold could have let it go.
- **Cost.** If the cursor is gone altogether, nothing shows whether retention had outrun the publication before.
- **Test.** `test_a_publication_goes_on_without_its_cursor_and_leaves_expired_windows_alone[6]`.
