# One event loop a node, with workers beside it

**Problem.** A node must acknowledge, heartbeat and publish on time while it flushes, merges and scans, and the same
code must run in a seeded simulation.

**Options.**

1. An event loop for each core, each owning some replicas. Nothing is shared, but a feed's request has rows for every
   partition on the node, so each request would be split across loops and joined again. The shared log and the one
   link to each peer would need either an owner to hand off to or a copy for each loop, which multiplies syncs.
2. One loop that owns all state, and a pool of workers that get only immutable inputs (snapshots, batches).

**Choice.** The second, without building the first. The number that counts is CPU per record, and by estimate the
loop's share of a record (identity, framing, appending) is under 100 ns, so one loop carries several million records a
second where the utility needs 250,000 on each of six nodes. It also makes the simulation trivial: a worker job is an
event at a random later time. The cost is a ceiling for each process; a machine with many cores runs several nodes.

Protocol logic that is a conversation (scatter and retry, restatement, DDL) is written as coroutines over `Runtime`
rather than as state machines that return effects. They are as deterministic, and far shorter. The Raft core and the
table clock's rules stay free of I/O, because they are tested by themselves.
