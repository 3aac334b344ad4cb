# An Avro null was stored as its column's default

- **Found by** a model, testing 0.5.0.
- **How it showed.** Five missing readings were saved as 0, and halved an average.
- **Cause.** The outermost record's nulls were left out of its JSON, so that an optional field would need no column.
- **Fix.** A null is left out only if its field has no column. A transform still does not see it: no default is at stake there, and `(value->'kw')::int` would begin to fail.
- **Cost.** A look-up of the name of each null field.
- **Test.** test_random_records_are_stored_as_they_were_meant, which also shows that a Protobuf `Duration` was rounded and is now cut.
