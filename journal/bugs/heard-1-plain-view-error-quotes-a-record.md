# A plain view's own error quotes a record to a reader of the view alone (open)

- **Found by** a model tester of the fix of [inputs-14](inputs-14-failed-window-quotes-a-value.md). 0.3.0 has it too, and so has PostgreSQL.
- **How it showed.** A view with `WHERE s::int > 0` gave its reader `invalid input syntax for type integer: "SECRET"`. The reader cannot choose what is quoted.
- **Cause.** The view is planned into its reader's query, and an error does not say whose expression failed.
- **Fix.** None was built. Hiding the text of every error in such a query would also hide the reader's own mistakes.
- **Cost.** None.
- **Test.** `test_a_plain_view_quotes_no_hidden_record_in_its_error` is expected to fail.
