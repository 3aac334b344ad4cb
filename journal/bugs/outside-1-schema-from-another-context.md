# A schema from the wrong context swapped values

- **How it showed.** A registry's contexts each number their schemas. Ten readings that should total 900 imported and 20 exported were saved as 20 and 900.
- **Cause.** The reader asked for the bare id, which means the default context, and remembered schemas by id alone.
- **Fix.** It names the subject, as Confluent's deserializers do, and remembers schemas by both. A reference that names no context is in its parent's, which only `/schemas/ids/N/versions` tells. That is asked only of a registry that lists several contexts. If the subject is unknown, the bare id is tried, which a URL with `/contexts/NAME` needs.
- **Limit.** A message carries only the id. If its subject is not named after the topic, only the URL can say which context it is in, as for any client.
- **Test.** `test_values_keys_and_references_are_read_by_the_schemas_of_their_context`.
