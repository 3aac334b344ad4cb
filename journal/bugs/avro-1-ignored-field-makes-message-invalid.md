# A bad Avro value made a message invalid, though the transform ignored it

- **Found by** a model, reviewing the fixes for 0.5.1.
- **How it showed.** A message had a string that was not UTF-8, in a field that the transform never read. It was set aside, and its reading was not saved.
- **Cause.** The whole message is turned into JSON before the transform runs.
- **Fix.** If the transform's text does not have the field's name, it is run with two stand-ins for the value. The message is saved if both give the same records.
  Stand-ins alone would miss a condition that is false for both, and the name alone a transform that copies a whole object.
- **Cost.** Such a message is decoded three times, by itself.
- **Test.** `test_a_bad_avro_value_that_the_transform_ignores_does_no_harm`.
