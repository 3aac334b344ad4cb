# An open transaction slowed its whole Kafka reader

- **Found by** a model, testing 0.5.1 against a stand-in broker.
- **How it showed.** Two million committed messages took 35.1 s if the topic ended in an open transaction, and 4.1 s if not.
- **Cause.** The beacon was sought at the log's end, which counts uncommitted messages. A look there under `read_committed` gets no answer, so the reader waited 3 s in its own loop, about every 4 s.
- **Fix.** The beacon is sought before the last stable offset. Searches that find nothing get at most a tenth of the reader's time.
- **Test.** `test_a_backlog_gets_its_beacon_before_the_last_transaction`, which fails on 0.5.1.
