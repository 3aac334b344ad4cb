# An upload's first values win

## The problem

A large input travels as up to eight parts at once, and each is retried by itself. So when a leader changed, a key's later row could be saved, and the earlier set aside as its
`conflict`. With a paused node, HTTP and `millrace feed` did that in `test_when_a_leader_is_lost`. `COPY` and `VALUES` had been mended by writing one part at a time, which
cost them their pipeline.

## Options

| option | result |
|---|---|
| One part at a time everywhere | A partition between leaders stalls a whole live feed, and `COPY` had shown the loss of speed |
| Sequence numbers, as Kafka's producers have | Needs replicated state for every sender, and stalls whole partitions |
| Hold back only the rows that collide | A part would be split, sent twice and have its outcomes merged. Collisions between neighbouring parts are rare, so it buys little |
| Bloom filters of the parts in flight | Not built. At 20,000 rows a part, nearly every part would have a false match and wait |
| **A part waits for the earlier parts that share a key with it** | Chosen, as `feed::KeyOrder`. If one of those stays unacknowledged, it is not sent |

It is a layer that a sender opts into, and not a part of `feed::Request`. The library makes a request of each batch, so its order must span requests, and a sender that
retries unacknowledged rows in one request must not be blocked by its own first try. Separate requests stay unordered.

## What it costs

Nanoseconds a row in the sender, for 8 million rows in parts of 20,000, eight in flight. Three runs each, on a machine with three times more work than cores.

| method | sorted by time | sorted by meter | shuffled |
|---|--:|--:|--:|
| `absl::flat_hash_map` of hashes, erasing each ended part's | | | 185 to 201 |
| A flat table that is rebuilt in place of erasing, used only where the parts' ranges of keys overlap | 0.9 to 1.4 | 27 to 38 | 25 to 26 |
| **The same, comparing only the rows at which two ranges touch** | 0.9 | 1.1 to 1.3 | 24 to 25 |

An earlier rough table had cost 27 to 43 ns, and a whole record costs about 1,000. I expected ranges alone to settle sorted files. They do not, since a part is cut among one meter's rows.
A request of one part pays nothing.

Seconds to load 2.88 million rows into three nodes on four shared cores, alternately with 0.4.0:

| | 0.4.0 | now |
|---|---|---|
| `COPY`, sorted by meter | 1.57, 1.11, 1.27 | 0.76, 0.76, 0.50 |
| `COPY`, shuffled | 1.15, 1.04, 0.89 | 0.77, 0.68, 0.62 |
| `millrace feed`, sorted by meter | 0.58, 0.73, 0.52 | 0.52, 0.53, 0.45 |
| `millrace feed`, shuffled | 0.50, 0.52, 0.53 | 0.55, 0.59, 0.64 |

So a shuffled file is about 15% slower through one `millrace feed`, whose loop is its bottleneck. The other changes since 0.4.0 are in these figures too.

## Memory

At first nothing bounded the parts in flight but their number, and sixteen `COPY`s into a wide table overran `--memory`. Now a statement can always have one part under way, so that
none waits for another statement. Each further part reserves its bytes among the queries' memory, and goes only while that is less than a third full, which is before queries spill.
So a node that is busy with large queries loads one part at a time.

The coordinator's peak in `test_many_copies_at_once_into_a_wide_table`, in MiB of 256:

| | four tests on four cores | five tests and sixteen busy loops on four cores |
|---|---|---|
| 0.4.0, one part at a time | 129 to 148 (4 runs) | 130 to 147 (10 runs) |
| Eight parts | 241 to 331 (4 runs) | |
| **Further parts reserve memory** | 135 to 147 (10 runs) | 130 to 149 (10 runs) |
