# A Kafka backlog into a very wide table takes a node past its memory

- **Found by** a model tester of the fix of [after-3](after-3-uploads-to-a-wide-table.md). 0.3.0 has it too.
- **How it showed.** 50,000 short messages into 900 columns reached 425 to 472 MiB of 256. With 200 columns it was 157.
- **Cause.** By the code, all of a fetch is decoded into one batch.
- **Fix.** A poll ends once its messages may hold as many records as fill the reader's queue when decoded, counted by their opening braces. That leaves one message
  with thousands of records, so those are kept encoded, where a column of NULLs takes nothing, and are written a part at a time. The offset still moves only behind the last.
- **Cost.** A wide table's backlog takes more round trips to Kafka. Nested objects count as records, so they make polls smaller than they need be.
- **Test.** `test_a_kafka_backlog_into_a_wide_table`, seen to fail.
