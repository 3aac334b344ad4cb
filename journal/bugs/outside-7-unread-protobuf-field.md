# An unread Protobuf field still spoiled its message

- **How it showed.** A proto3 string in Latin-1, or a timestamp with negative nanos, set its message aside though the transform never read it.
- **Cause.** libprotobuf checks proto3 strings while it parses. Bad nanos were reported as a malformed message.
- **Fix.** Strings are [rewritten](outside-6-protobuf-names-refused.md) as bytes, and checked only when printed. Bytes cannot be a map's keys, so maps are rewritten as lists. Bad nanos are a value out of range.
- **Test.** `test_a_bad_protobuf_value_does_harm_only_if_the_transform_uses_it`.
