# Kafka subscriptions

**Where readers run.** Kafka's consumer groups would place and move them, but a dead member is only noticed after a
session timeout, and a node that is cut off from its cluster and not from Kafka would keep its partitions and save
nothing. Placing them through the catalog would stop failover whenever that group is down. Reader *n* therefore runs on the
leader of the table's partition *n*. That needs no state and no message of its own. It needs no fencing either: each reader
sends an unbroken run from a committed offset, so the progress that either of two reports is true, and identity removes
the repeats. Neither alternative was built.

**Idle partitions.** Stating `now` for a partition that is caught up is the obvious rule, and is wrong when a topic carries
history: all partitions are caught up for a moment, the watermark jumps to the present, and the rest is late. With `idle_after`, an idle
partition takes the greatest progress of the table's feeds instead. librdkafka says "end of partition" once for each offset
(<https://github.com/confluentinc/librdkafka/issues/2991>), so silence after it may also be a lost broker. The end offsets are
asked for each second, after reading that progress.

**Options** are allowed by name. librdkafka's default SASL mechanism is Kerberos, which runs a command, so leaving out the
dangerous names would not have been enough.

**What the tests found.** Backups held the whole catalog, Kafka passwords included; nodes now leave the options out. A
first test helper counted uncommitted messages with `kcat -o stored`, after which the subscription skipped those messages.
The helper now only asks for the committed offsets. Setting a SASL mechanism on every connection drew a warning from
librdkafka, which showed each healthy reader as failing for its first second.

**A backlog, on a busy machine.** On one 32-core virtual machine that other work kept at a load of about 60, three nodes read a backlog of 2.4 million
four-field messages in 48 partitions from the mock at 1.1 million a second, with 1.9 µs of CPU for each. That is one run.
