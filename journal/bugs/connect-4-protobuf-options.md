# Protobuf from Kafka Connect was all set aside

- **Found by** a model, testing 0.5.0.
- **How it showed.** Every message failed with `Option "(confluent.field_meta)" unknown`.
- **Cause.** libprotobuf resolved every option, though Connect does not import that one's file, and others are newer than the library.
- **Fix.** Options are dropped after parsing, except the three that say how a message is read.
- **Cost.** None.
- **Test.** Protobuf.IgnoresOptionsThatItDoesNotKnow.
