# Avro, Protobuf and transforms

## The problem

Of seven shapes of message that head-ends write, only flat JSON with the table's names loaded. Avro, Protobuf, other names, Kafka Connect's envelope, an array of intervals and an id in the key were all set aside, without a cause.

## Everything becomes JSON

Decoding straight into columns would be quicker, but would repeat the loader's rules for names, open columns, zones and conversions, once for each format. A transform needs `jsonb` in any case.
So a binary message is printed as one line of JSON, by its writer's schema. There is no reader's schema, and so nothing to resolve when a schema evolves.

| library | used for | not used for, and why |
|---|---|---|
| libavro 1.11 | Nothing any more. At first it checked a schema and resolved its names | Decoding, since by its interface it has no logical types, and no limit on nesting or on the lengths that a message claims. Its schema parser then refused 10 of 27 test schemas, among them a decimal with the default `"\u0000"`, a name outside ASCII, a type that is defined twice, as two references may do, and a type without a namespace that is used inside one. Resolving names takes no more lines than calling it did |
| libprotobuf 3.21 | Parsing `.proto` text, and messages | Its JSON, which quotes large integers and knows no decimals |

Reading Confluent's serializers showed three mistakes in the first version. A message's position in its file does not count the entry types of maps, so a nested message could be read as its neighbour. A schema of bare `bytes` has no length before them. And a registry knows 16 files of `google/type`, not four.

A key's format is stated, never guessed: a big-endian integer starts with a zero byte, just as a framed key does.

Only the registry's error 40403 sets a message aside. Any other answer, also a bare 404, may be a proxy's or a wrong URL's, and makes the reader wait.

## Transforms

A lateral function ran as a join on demand, which plans a subquery for each row. `Unnest` is an operator, so a transform is one pipeline on a worker, and ad-hoc queries have it too.
Only filters, projections and unnesting are allowed, since anything else would depend on which messages were polled together.
An error does not name its row, so a batch that fails is halved until one message is left.

## Loading what was set aside

Loading it from `<table>_aside` would outlast Kafka's retention. But a row there lacks the key and headers if there was no transform at the time, and equal rows are shown once, so a transform that is added later would lose records.
Instead the catalog keeps each partition's first invalid offset, and `REFRESH PUBLICATION` reads again from there.

## Cost

Three million records of three columns in one partition, into three nodes on four cores of a busy machine. The figures are CPU of all nodes, in nanoseconds a record.

| | as first written | tuned | records a second, in the two runs |
|---|--:|--:|--:|
| Native feed, without its client | 73 | 190 | |
| JSON, a backlog | 827 | 613 | 1,667,000; 1,580,000 |
| Avro | 953 | 870 | 1,321,000; 901,000 |
| Protobuf | 2,027 | 1,827 | 602,000; 430,000 |
| JSON through a transform | 2,563 | 1,700 | 486,000; 535,000 |
| A transform of 24 intervals a message | 2,090 | 857 | 545,000; 1,033,000 |
| JSON, live at 300,000 a second | 1,853 | 1,657 | |

Each is one run beside other work, and the first was under `perf`. So only the transforms' gain is beyond doubt. The native path did not change; its second run had more background work.
The tuning searches `jsonb` 16 bytes at a time, normalises it with fewer copies and checks, and keeps a timestamp's checksum. Its parts were not timed apart.
About half of JSON's cost is librdkafka's, with its locks and its clock. A live reader pays that twice.

## A shortcut for flat messages

Printing and parsing again took a third of Avro's cost, and half of Protobuf's. So a message whose fields are all single values now goes straight into columns.
The loader's rules are still written once, since the shortcut only takes what it can tell gives the same record, and leaves the rest to JSON. A test and a fuzzer compare the two ways.

Two million records of ten columns, into three nodes with 60 views, in ns a record. The ranges are of two or three alternating runs on a busy host.

| | before | after |
|---|--:|--:|
| Decoding Avro | 466 to 583 | 229 to 324 |
| Decoding Protobuf | 1,837 to 1,843 | 351, in one run |
| The readers' and librdkafka's threads, for Avro | 841 to 1,086 | 715 to 955 |
| All, for Avro | 1,853 to 2,375 | 1,604 to 2,086 |
| All, for Protobuf | 3,455 to 3,695 | 1,894 |
| All, for `millrace feed` | 462 | 483 |

The first version gained nothing for this Protobuf schema, whose time is a string. The shortcut now takes the usual spelling of a time with an offset.

**The threads were meant to cost far less, and do not.** A poll no longer builds a whole `Message` for each value, and prefetches the values, which took its own code and its checksum from about 250 ns to 90.
The rest is librdkafka's: an allocation, several locks and a reading of the clock for each message.

| option | why not |
|---|---|
| Consume by callback, which takes the whole queue under one lock | The fetchers would see an empty queue, so memory would no longer be bounded by it |
| Our own client for fetches | It would have to repeat TLS, SASL, the compressions and aborted transactions |

No broker was to be had from Debian or conda-forge, so none of this has run against Kafka itself.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Avro and Protobuf

A message means what its JSON means. As a shortcut, a message whose fields are all single values goes straight into columns, if there is no transform (`kafka/flat_records.h`).
The shortcut takes a message only if that gives exactly the record that its JSON would. Any other goes by way of JSON, and so do the next 256, so every error has one source.
