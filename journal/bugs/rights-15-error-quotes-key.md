# A failed window's error kept an erased key

- **Found by** a model, testing 0.5.0.
- **How it showed.** After `VACUUM`, reading the roll-up still failed with an error that quoted the key.
- **Cause.** The error is in the window's head, and an erasure blanked only rows.
- **Fix.** In erased times a reader drops the error's text and keeps its code. `VACUUM` and a restore write the head so.
- **Cost.** Such an error no longer says which value failed, even if that was another key's.
- **Test.** test_the_error_of_a_saved_window_no_longer_quotes_the_key.
