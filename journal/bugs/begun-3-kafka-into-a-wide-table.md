# A Kafka backlog into a very wide table takes a node past its memory (open)

- **Found by** a model tester of the fix of [after-3](after-3-uploads-to-a-wide-table.md). 0.3.0 has it too.
- **How it showed.** 50,000 short messages into 900 columns reached 425 to 472 MiB of 256. With 200 columns it was 157.
- **Cause.** By the code, all of a fetch is decoded into one batch.
- **Fix.** None was built. A fetch would have to be written in parts, with its offsets committed only behind the last.
- **Cost.** None.
- **Test.** `test_a_kafka_backlog_into_a_wide_table` is expected to fail.
