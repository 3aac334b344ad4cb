# The former customer's row outranked the next one's

- **Found by** a model, testing 0.5.0.
- **How it showed.** The row that starts again at `before` kept its version. The next customer's row of that time was `superseded`.
- **Cause.** The row was copied whole.
- **Fix.** It gets the version -1, or 1970 for a time, also in a restore.
- **Cost.** None.
- **Test.** test_the_row_that_starts_again_yields_to_any_version_of_the_next_customers.
