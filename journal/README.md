# The journal

Each file here records one design decision: the problem, the options that were tried with their numbers, and the choice.
[`bugs/`](bugs) has a note for each bug, and `patches/` the code of designs that were built and not chosen.
Entries use the names that the code had when they were written.

- [Rows set aside are deduplicated when read](aside-without-identity.md)
- [Backups are logical](backup.md)
- [The baseline](baseline.md)
- [The benchmark's design](benchmark.md)
- [The catalog and placement](catalog.md)
- [Making any set of views cheap](cheap-views.md)
- [Damage that nobody reads, and disks that take no more](disks.md)
- [Months, a top N, filters and replacing a view](everyday-views.md)
- [Expressions and aggregate states](expressions.md)
- [The fault run on real processes](fault-run.md)
- [Figures from before 0.3.0](figures-of-0.2.0.md)
- [What a flush, a merge and a copy cost](flush-and-merge.md)
- [Knowing which Kafka log an offset counts in](kafka-landmarks.md)
- [Kafka subscriptions](kafka.md)
- [A group for each of thirty million meters](large-views.md)
- [A voter is a node and a lineage](lineages.md)
- [From socket to log to reply](links-and-beats.md)
- [Losing a zone, and the busiest node](losing-a-zone.md)
- [Mergers that a failure cannot multiply](mergers.md)
- [One event loop a node, with workers beside it](one-loop-and-workers.md)
- [Past the peak](overload.md)
- [Calls go around a broken link](partial-cuts.md)
- [Query plans](query-plans.md)
- [Records are cut first, and parsed a column at a time](readers.md)
- [Fewer events: relays, leaders and groups](relays-and-leaders.md)
- [Faults found by rereading the manual's caveats](release-review.md)
- [Raft on one shared log](replication.md)
- [What the table clock must take back](retention-and-loss.md)
- [Taking a right away](rights.md)
- [Views that outlive their records](rollups.md)
- [The runtime and its simulation](runtime.md)
- [Large clusters](scale.md)
- [Scans](scans.md)
- [Fencing writes against an old catalog](schema-fence.md)
- [Searching components](searches.md)
- [The SQL and HTTP ports](server.md)
- [Costs in the simulation](simulated-costs.md)
- [The whole-cluster simulation](simulation.md)
- [Clients and name servers that stall](stalled-clients.md)
- [Stalls that were seen once, on machines that are gone](stalls-seen-once.md)
- [Storage](storage.md)
- [The table clock commits conclusions, not reports](table-clock.md)
- [Transactions over the catalog](transactions.md)
- [Input that can be read in two ways](unclear-input.md)
- [Reading and printing values](value-formats.md)
- [Standing queries](views.md)
- [Text is cut in runs and read by the vector, and no odd input may lose by the frames](ways-in.md)
- [What followers keep](what-followers-keep.md)
- [What the fixes of 0.4.0 cost](what-the-fixes-cost.md)
- [The write path: where a record's time goes](write-path.md)
