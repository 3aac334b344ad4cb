# A roll-up saved a failed window as an empty final

- **Found by** a model reviewer of the code.
- **How it showed.** A large top that divided by zero read as an error, and once saved as no rows.
- **Cause.** The writer ignored the error of a page.
- **Fix.** It saves the window as failed.
- **Cost.** None.
- **Test.** test_a_paged_window_that_fails_is_saved_as_failed.
