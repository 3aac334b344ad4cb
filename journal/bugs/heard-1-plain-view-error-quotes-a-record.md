# A plain view's own error quotes a record to a reader of the view alone

- **Found by** a model tester of the fix of [inputs-14](inputs-14-failed-window-quotes-a-value.md). 0.3.0 has it too, and so has PostgreSQL.
- **How it showed.** A view with `WHERE s::int > 0` gave its reader `invalid input syntax for type integer: "SECRET"`. The reader cannot choose what is quoted.
- **Cause.** The view is planned into its reader's query, and an error does not say whose expression failed.
- **Fix.** Such a query now gives only the code of a data error, and the node logs its text. See [what cannot be confirmed](../what-cannot-be-confirmed.md).
- **Cost.** The reader's own mistakes lose their text too.
- **Test.** `test_a_plain_view_quotes_no_hidden_record_in_its_error`.
