# Sharing librdkafka's clients, and reading a backlog once

## The problem

Five faults were shown on stand-in brokers.

- A partition of 65-byte messages was read at 6,000 a second. librdkafka stops fetching into a full queue, and looks again only after a second.
- With twelve brokers, a subscription cost each node 46 threads and 96 descriptors. Under a limit of 1,024 the eleventh silenced the cluster.
- Each deleted topic left clients that never closed.
- A backlog in tiered storage was never read, since fetches waited only 10 and 100 ms.
- A backlog was fetched more than twice.

## Clients

| option | clients on a node | |
|---|---|---|
| Three for each reader | 3 a reader | The fault |
| Bundle a newer librdkafka | 2 a reader | It has topic ids, but every user would have to build it |
| One for all subscriptions | 3 | A client has one group, and one place in each partition |
| **One for each subscription, and two for each connection** | subscriptions + 2 | Chosen |

Sharing needs a queue for each reader, which only the older calls `rd_kafka_consume_start_queue` and `rd_kafka_consume_stop` give simply. With them the leak went too.
Its likely cause is a barrier that unassigning leaves in a removed partition's own queue (librdkafka's issue 4362); no stack was taken.

A cluster's brokers are unknown until it answers. So one client is opened first and counted as if for twelve, and the others only after its answer.
The limit was first an eighth of the descriptors. Under 1,024 with twelve brokers, that let no subscription run at all, so it is a fifth.

Raising the queue's threshold hides the one-second sleep only until the queue is full again, and costs memory. Any request wakes a broker's thread, so a reader asks
for the ends whenever it has taken a quarter of a queue. 200,000 messages then took 1.4 s, against 35.

A long fetch wait would delay every second reading, which starts behind the last one's open fetch. So a reader takes a wait of 1 s only once a broker has had messages and sent none for 6 s.

## Beacons

[The second reading](kafka-landmarks.md) shows that a log was not cut between two fetches. For a backlog one message can show that: the last in the log, seen before the backlog is fetched.
A cut anywhere before it removes it. The order matters: the beacon is seen, then the last committed message is found again, and only then does fetching start afresh.
If the beacon is gone at a check, the whole stretch is read again as before, so compaction of it reports no loss.

Telling fetches apart by the addresses of their messages, and checking only the last of each, was rejected: nothing promises those addresses.

A reader that keeps up has no beacon, and still fetches everything twice. Stopping at a new beacon five times a second should avoid that, at the price of freshness. It was not built.

## What needs a newer librdkafka

[SCRAM with Kafka 4](bugs/K47-old-librdkafka-logins.md), and the two cases at the end of [landmarks](kafka-landmarks.md). The manual states them as limits.
