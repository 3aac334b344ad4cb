# A bad Avro value makes a message invalid, though the transform ignores it (open)

- **Found by** a model, reviewing the fixes for 0.5.1.
- **How it shows.** A message has a string that is not UTF-8, in a field that the transform never reads. It is set aside, and its reading is not saved.
- **Cause.** The whole message is turned into JSON before the transform runs.
- **Fix.** None, so it is open. Running the transform with two stand-ins for the value was tried, and undone because it [dropped messages](avro-2-filtered-message-dropped.md).
  It also missed any field whose name is somewhere in the transform's text, such as `message`.
- **Test.** `test_a_bad_avro_value_that_the_transform_ignores_does_no_harm` is expected to fail.
