# One `INSERT` or Kafka message without a zone lost the second pass

**Found by** a model tester of the clients and connectors.

**How it showed.** pandas' `to_sql` of an October night in naive local times, in a session with no zone, stored 120 of 160 rows and gave no error. So did a long `INSERT`, and a Kafka message with an array.

**Cause.** Only the readers of files and `COPY` watched for a key that comes twice in such an hour.

**Fix.** An `INSERT` notes which of its constants, parameters or columns of local timestamps were taken for UTC in such an hour, and refuses a key that has one twice. A Kafka message is watched as a request is.

The rest is K1. The executions of a driver's batch, and Kafka messages, are requests of their own, and may be resends. A cast within a query is the user's own choice, as it is with a zone.

**Cost.** A long `INSERT` that repeats such a row is read the slow way.

**Test.** `test_one_insert_without_a_zone_does_not_lose_a_pass`, and `test_unzoned_times_that_are_no_literals_do_not_lose_a_pass`, which failed before, and `Decode.AKeyOfTheRepeatedHourMayComeInTwoMessagesButNotTwiceInOne`.
