# Kafka and a lone INSERT cannot reach their aims as they are built

## The problem

A record from Kafka should cost at most twice what it does by `millrace feed`, and one by `INSERT` of 1,000 rows three times. **Both are still missed.**

Two million records of ten columns went into three nodes with 60 views, on six cores of a busy Xeon. Figures are ns of the nodes' processor time for a record. `millrace feed` parses and packs in its own process, which is not counted.

| way in | before | after | the aim allows |
|---|--:|--:|--:|
| `millrace feed` | 506 to 652 | 440 to 545 | |
| `INSERT` | 3,760 to 4,550 | 3,680 to 4,340 | About 1,500 |
| Of that, on the worker that parses | 536 to 557 | 249 to 281 | |
| Kafka, JSON | 1,880 and 2,260 | 2,460 | About 1,000 |
| Kafka, Avro | 2,090 | 1,960 | About 1,000 |

## INSERT

A long `INSERT` of literals is now cut into cells, and those are parsed by the column with the readers that `COPY` uses. That halved the parsing, but the totals differ by more than that from run to run.

The three logs take 500 to 700 ns, sends and sleeps about 800, and storing the records what it does for a feed. Those alone are over the aim.
[The second round of envelopes](fixed-costs-of-ingest.md#a-lone-insert) is the statement's confirmation of the catalog, which an upload does without.

| option | why not |
|---|---|
| Bind by the node's copy of the catalog, as an upload does | It might save a tenth. But an `INSERT` just after a table was made anew through another node would fail |
| Let a lone commit wait for others | There are none |

## Kafka

Nothing was changed. A program that only took 1.5M messages of 200 bytes from librdkafka 2.0.2, in 96 partitions, and did nothing with them, ran three times each way:

| | all threads | the reader's |
|---|--:|--:|
| One message at a time, as a node does | 622 to 778 | 253 to 338 |
| By callback | 502 to 714 | 185 to 265 |

So the library alone takes more than the aim leaves for fetching, parsing and packing together. A callback would save about a twentieth of the whole, and would [unbound the queue](kafka-formats.md#a-shortcut-for-flat-messages).
Only our own fetches could reach the aim. They would have to repeat TLS, SASL, the compressions and aborted transactions, with no real broker to test against.

A profile of the nodes' processes misses a third of Kafka's cost, since each poll runs on a new thread that ends before it is sampled. Profile their cores instead.
