# Kafka's readers and publications took a node past its memory

- **Found by** a model, testing the fixes for 0.5.1.
- **How it showed.** With 100 publications on three nodes of 256 MiB, a failover and a few late records took a survivor to between 343 and 495 MiB. 48 subscriptions with compressed backlogs took every node to 640.
- **Cause.** Each reader had a queue of a fixed size, at least 2 MiB, however many there were. librdkafka takes about three times that.
- **Fix.** Subscriptions divide an eighth of the memory among all the readers that elections could bring to a node, and a full queue is charged. A publication's queue follows the room that it has for keys.
  The same runs now reach 161 MiB each. Letting only a few read at a time would have let a hung broker hold up the others.
- **Cost.** Those 48 subscriptions read 11.6M messages in 25 s instead of 28M, from a stand-in broker in Python on a busy machine. With loads of an eighth of the queue, as large nodes have, it was 2.2M.
  Readers start again, and lose a second, when their number passes a power of two above four. One batch is still unpacked whole, however large its producer made it.
- **Test.** `kafka/test_kafka_memory.py`.
