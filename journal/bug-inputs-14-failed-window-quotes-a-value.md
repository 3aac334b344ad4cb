# A failed window's error quotes a record's value (open)

- **Found by** a model tester, as a lead, and reproduced on real processes.
- **How it showed.** A user who may read only a view with `sum(note::int)` got `invalid input syntax for type integer: "secret"`.
- **Cause.** A failed window gives every reader the error of its computation.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `test_a_failed_window_quotes_no_record_to_a_reader_of_the_view_alone` is expected to fail.
