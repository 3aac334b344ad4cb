# One stray message stopped an Avro reader for good

- **Found by** a model, testing 0.5.0.
- **How it showed.** After a message whose framing named schema 3490656306, the reader waited for the registry without end.
- **Cause.** The registry's ids are signed, and it answers a larger one with a plain 404, which was taken for a wrong URL. A reference that it lacked was waited for too.
- **Fix.** Both make the message `invalid`. Neither is remembered, so `REFRESH PUBLICATION` asks again.
- **Cost.** None.
- **Test.** test_a_schema_that_the_registry_cannot_have_stops_no_reader. The stand-in's answer follows Confluent's source; no real registry was run.
