# Records past the first MiB of a Kafka message could vanish

**Found by** a model tester of the clients and connectors, as a lead.

**How it showed.** Of a long message with one broken record, only the first MiB was set aside, and its offset was committed. A sound message of over 1 MiB, with its objects on one line, went the same way.

**Cause.** Raw text was cut at the limit of a record, though a message may hold many. One line was taken for one record.

**Fix.** A long line is read as the objects that it holds, and a message that cannot be read is set aside whole, in a row for each MiB.

**Cost.** Such a message counts more than once among the rows set aside.

**Test.** `Decode.NoRecordOfALongMessageIsLost`, which failed before.
