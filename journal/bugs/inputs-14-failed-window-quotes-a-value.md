# A failed window's error quotes a record's value

- **Found by** a model tester, as a lead, and reproduced on real processes.
- **How it showed.** A user who may read only a view with `sum(note::int)` got `invalid input syntax for type integer: "secret"`.
- **Cause.** A failed window gives every reader the error of its computation.
- **Fix.** A user who may not read the table gets the error's code and a fixed text: from `SELECT`, `subscribe()`, HTTP, and so the console, and `millrace watch`. It is judged at each
  delivery, after the rights are confirmed, so a `REVOKE` on the table holds for a running subscription. Subscribers share their events, so such a reader gets a copy. Errors about the
  cluster, such as `53200`, keep their text. No system view shows a window's error, and `millrace verify` does not report one.
- **Cost.** Such a user must ask another why a window failed, also if it was the subscription's own `where` that failed. An expression of a plain view that fails on a row which the view
  takes in still quotes the value, as in PostgreSQL.
- **Test.** `test_a_failed_window_quotes_no_record_to_a_reader_of_the_view_alone`, which was seen to fail first.
