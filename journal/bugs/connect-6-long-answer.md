# A webhook that answered with over 1 MiB got one batch for ever

- **Found by** a model, testing 0.5.0.
- **How it showed.** It answered 200, and the publication was `failing`.
- **Cause.** The HTTP client failed on the body's size before it looked at the status.
- **Fix.** A request that needs no body succeeds by its status, however the body ends.
- **Cost.** None.
- **Test.** `test_a_long_answer_counts_by_its_status`.
