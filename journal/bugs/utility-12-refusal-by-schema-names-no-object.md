# The audit log did not say what a user without `USAGE` had asked for

- **Found by** a model, testing real nodes.
- **How it showed.** The rows of such refusals had no object.
- **Cause.** The object is read from the error, and this one names only a schema.
- **Fix.** The row has that schema.
- **Test.** `test_the_audit_log_names_a_schema_that_was_out_of_reach`.
