# A bad Avro value made a message invalid, though the transform ignored it

- **Found by** a model, reviewing the fixes for 0.5.1.
- **How it showed.** A message had a string that is not UTF-8, or a time out of range, in a field that the transform never reads. It was set aside, and its reading was not saved. Protobuf did the same.
- **Cause.** The whole message is turned into JSON before the transform runs.
- **What failed.** Running the transform with two stand-ins for the value was undone, because it [dropped messages](avro-2-filtered-message-dropped.md): equal results do not prove that a value is unused.
- **Fix.** The transform's plan says which paths of `value` it can reach, also through subqueries and unnested arrays. Any use that is not a pick by constant names counts as a use of all below it.
  A bad value at any other path gets a stand-in, which no expression can see. A message that does not fit its schema stays invalid, and by Protobuf's rules that includes a proto3 string that is not UTF-8.
- **Cost.** With a transform, the printer keeps each field's path. That was not timed.
- **Test.** `test_a_bad_avro_value_does_harm_only_if_the_transform_uses_it`, and the same for Protobuf.
- **Subscripts.** A path such as `{items,0}` counted as a use of all of `value` until 0.6. A constant subscript now adds nothing to the path, so it uses that field of every element. A number in a list may also name a member, so both paths count.
