# The journal

Each file here records one design decision: the problem, the options that were tried with their numbers, and the choice.
[`bugs/`](bugs) has a note for each bug, and `patches/` the code of designs that were built and not chosen.
Entries use the names that the code had when they were written.

- [The console says only what it knows](a-console-that-tells-the-truth.md)
- [A first final waits only for its own set](a-final-waits-for-its-own-set.md)
- [After a zone is lost](after-a-zone-is-lost.md)
- [The reserve is allocated, and not just left free](allocated-reserve.md)
- [Rows set aside are deduplicated when read](aside-without-identity.md)
- [The audit row is saved before the change](audit-before-the-change.md)
- [The audit log](audit-log.md)
- [A backup is the stored files and the end of the log](backup.md)
- [A backup stands for the moment at which it began](backups-as-one-moment.md)
- [The baseline](baseline.md)
- [Bases and deltas on a leader](bases-and-deltas-on-a-leader.md)
- [The benchmark's design](benchmark.md)
- [Buckets and shared tasks](buckets-and-shared-tasks.md)
- [A bug fails the work that meets it, and not the node](bugs-fail-their-work.md)
- [The catalog and placement](catalog.md)
- [Work that falls behind makes no more](catching-up.md)
- [One function says which windows have changed](changed-windows.md)
- [A correction costs one search and no entry of its own](cheap-corrections.md)
- [Cheap queries first](cheap-queries-first.md)
- [Making any set of views cheap](cheap-views.md)
- [Checking slices and deltas from outside](checking-the-new-panes.md)
- [A second reading of the checks that changed before 0.6.0](checks-changed-before-0.6.0.md)
- [A second reading of the checks that changed with the fixes of five kinds](checks-changed-with-five-kinds.md)
- [A second reading of the checks that changed with named cuts](checks-changed-with-named-cuts.md)
- [A second reading of the checks that changed with pages, widths and PREVIOUS](checks-changed-with-pages-and-widths.md)
- [Checks that 0.6's breaks loosened more than they had to](checks-that-could-be-stricter.md)
- [Windows that are closed on the right](closed-windows.md)
- [Colocated dimensions](colocated-dimensions.md)
- [Taking corrected records out of panes](corrections-in-panes.md)
- [A correlated subquery runs for many outer values at once](correlated-subqueries-as-joins.md)
- [0.5.1 against 0.5.0, with all its fixes](cost-of-0-5-1.md)
- [A change should cost what it changes](cost-of-changes.md)
- [What steady late records cost subscribers of whole windows](cost-of-late-records.md)
- [What named cuts and the other fixes of late finals cost](cost-of-named-cuts.md)
- [What ending the wrong answers cost `hub`](cost-of-the-fixes-of-0.6.md)
- [What the fixes of the catalog, holds, erasure, equivalents and receivers cost](cost-of-the-fixes-of-five-kinds.md)
- [What the simulation's seeds cost](cost-of-the-simulation.md)
- [Where the hub's time goes](costs-of-the-hub.md)
- [Crowds of subscribers on the event loop](crowds-of-subscribers.md)
- [How a subscription's cursor gets through a query](cursors-through-operators.md)
- [DEFAULT and varchar(n) in stream tables](defaults-and-lengths-in-stream-tables.md)
- [From the mergers to the subscribers](delivery-of-large-results.md)
- [Late records travel as delta panes](delta-panes.md)
- [Making a whole run dependable](dependable-ci.md)
- [Damage that nobody reads, and disks that take no more](disks.md)
- [Dropping a column](drop-column.md)
- [Background work names the errors that it expects, and a broken invariant still ends the node](dropped-errors.md)
- [An edit has an identity](edit-identities.md)
- [An erasure takes its place among the changes](erasure-in-order.md)
- [An erasure is a rule first, and a receipt later](erasure.md)
- [An erasure holds all the saved windows that it can change](erasures-hold-saved-windows.md)
- [Months, a top N, filters and replacing a view](everyday-views.md)
- [Expressions and aggregate states](expressions.md)
- [Users share a node's workers](fair-shares-of-workers.md)
- [The fault run on real processes](fault-run.md)
- [Figures from before 0.3.0](figures-of-0.2.0.md)
- [Figures of 0.3.0](figures-of-0.3.0.md)
- [An upload's first values win](first-values-win.md)
- [What ingest costs on many nodes, and at its peak](fixed-costs-of-ingest.md)
- [A view's window edges never change](fixed-window-edges.md)
- [Kafka and a lone INSERT cannot reach their aims as they are built](floors-of-the-ways-in.md)
- [What a flush, a merge and a copy cost](flush-and-merge.md)
- [Readers and subscribers follow changes, and no final waits for one](following-changes.md)
- [Whoever allocates makes the room](free-pages.md)
- [One leader for each set of replicas](gathered-leaders.md)
- [Only a generated secret is taken](generated-secrets.md)
- [Corrected rows are hidden by tombstones](hiding-corrected-rows.md)
- [The watermark passes no running write](holds-by-known-rows.md)
- [A short first final is wrong on any table](holds-on-every-table.md)
- [The realistic load on 80 machines](hub-on-80-machines.md)
- [Joins on equalities that are only implied](implied-equalities.md)
- [Each recovery begins a new incarnation](incarnations.md)
- [Joins as attributes](joins-as-attributes.md)
- [AS_OF can be closed on the right](joins-closed-on-the-right.md)
- [A join misses the cache once, and a filter spares most joins](joins-in-one-miss.md)
- [Judging a changed record again](judging-again.md)
- [Sharing librdkafka's clients, and reading a backlog once](kafka-clients.md)
- [Avro, Protobuf and transforms](kafka-formats.md)
- [Knowing which Kafka log an offset counts in](kafka-landmarks.md)
- [Reading a Kafka message twice, under two rules](kafka-rules.md)
- [Kafka subscriptions](kafka.md)
- [Lag decides who keeps a role](lag-decides.md)
- [The lake](lake.md)
- [The catalog logs a large change in pieces](large-changes-in-pieces.md)
- [A group for each of thirty million meters](large-views.md)
- [Late finals, run again for 0.5.1](late-finals-run-again.md)
- [Late finals stay on the mergers](late-finals-stay-on-the-mergers.md)
- [Late records are ordinary rows, and a restatement moves nothing](late-records.md)
- [Looking up and storing late rows](late-rows-on-disk.md)
- [Layout 8 runs beside 0.5.1 alone](layout-8.md)
- [Layout 9 opens beside a frozen layout 8](layout-9.md)
- [Ordered folders, ordinary names, and checks that run side by side](layout-and-ci.md)
- [Leadership by load](leaders-by-load.md)
- [Leaders without panes](leaders-without-panes.md)
- [Limits and the query log](limits-and-the-query-log.md)
- [A voter is a node and a lineage](lineages.md)
- [From socket to log to reply](links-and-beats.md)
- [Shards follow machines, and load counts what views need](load-by-need.md)
- [Losing a zone, and the busiest node](losing-a-zone.md)
- [0.5.0 on separate machines](machines-for-0.5.0.md)
- [A backstop behind the pools of memory](memory-backstop.md)
- [Memory that grows with the number of statements](memory-of-many.md)
- [Mergers stay, and a table spreads in one step](mergers-stay.md)
- [Mergers that a failure cannot multiply](mergers.md)
- [Metrics by table, and the console's lists](metrics-and-console-lists.md)
- [Named cuts](named-cuts.md)
- [Nothing is deleted on a guess](nothing-on-a-guess.md)
- [One event loop a node, with workers beside it](one-loop-and-workers.md)
- [One SQL text has one meaning](one-meaning.md)
- [One queue of reads on each leader](one-queue-of-reads.md)
- [Every feature on one table in the fault run](one-table-in-the-fault-run.md)
- [All features on one simulated table](one-table-simulation.md)
- [A result joins one version of each dimension](one-version-of-a-dimension.md)
- [Six faults that no peer survives are limits of the promises](outside-the-fault-model.md)
- [Past the peak](overload.md)
- [Pacing writes by their flushes](pacing.md)
- [What a merger holds](packed-panes.md)
- [Parquet on Millrace's own code](parquet.md)
- [Calls go around a broken link](partial-cuts.md)
- [Paying for changes](paying-for-changes.md)
- [A released layout is pinned as text](pinned-layouts.md)
- [Trimming point reads](point-reads.md)
- [Reading through postgres_fdw](postgres-fdw.md)
- [The previous record is an attribute with a reach](previous-record.md)
- [The promise check before 0.6.0](promise-check-0.6.0.md)
- [The promise check of a busy table](promise-check-of-a-busy-table.md)
- [Checking the promises about late records](promise-check-of-late-records.md)
- [A promise check of the fixes from c1fb9c33 to 583c90d8](promise-check-of-the-last-fixes.md)
- [Two modes for a Kafka publication](publication-modes.md)
- [Publications](publications.md)
- [`purged` means that no reader and no table has the key](purged-means-no-reader.md)
- [Query plans](query-plans.md)
- [Records are cut first, and parsed a column at a time](readers.md)
- [Receipts outlive their table](receipts-outlive-tables.md)
- [`millrace schema` runs its own script](rehearsed-script.md)
- [Fewer events: relays, leaders and groups](relays-and-leaders.md)
- [Faults found by rereading the manual's caveats](release-review.md)
- [Raft on one shared log](replication.md)
- [A request is judged as of the pause that it outlived](requests-and-pauses.md)
- [A quarter of the realistic load was spent on groups that nobody had asked for](restating-and-reading-less.md)
- [Tables that rest](resting-tables.md)
- [A restore refuses or waits, and never guesses at erasures](restores-refuse-or-wait.md)
- [A restore changes nothing that it can keep](restores.md)
- [What the table clock must take back](retention-and-loss.md)
- [The boundary of retention](retention-boundary.md)
- [Retention waits for reports](retention-holds.md)
- [Rights go by what a change does](rights-by-effect.md)
- [Taking a right away](rights.md)
- [A program writes the active layout, not its own](rolling-upgrades.md)
- [Roll-ups are typed rows, and changes patch them](rollups-as-rows.md)
- [Views that outlive their records](rollups.md)
- [Row policies](row-policies.md)
- [A view of rows is a view grouped by the primary key](row-views.md)
- [The runtime and its simulation](runtime.md)
- [Large clusters](scale.md)
- [Text, large groupings and slow functions](scans-of-text-and-large-groupings.md)
- [Scans on all cores, and on followers](scans-on-followers.md)
- [A scan widens once it proves dear](scans-that-widen.md)
- [Scans](scans.md)
- [Fencing writes against an old catalog](schema-fence.md)
- [Schemas](schemas.md)
- [Seals that overtake scans, and what else views cost](seals-that-overtake-scans.md)
- [Searching components](searches.md)
- [A certificate that says nothing about the secret, and tokens that can be revoked](secrets-and-tokens.md)
- [Seeks for lists of keys](seeks-for-lists-of-keys.md)
- [The SQL and HTTP ports](server.md)
- [Settled totals](settled-totals.md)
- [Shards that agree](shards-that-agree.md)
- [One hold on the watermark](simpler-holds.md)
- [Costs in the simulation](simulated-costs.md)
- [The whole-cluster simulation](simulation.md)
- [Single sign-on](single-sign-on.md)
- [A small dimension is a table with one partition, which readers fetch](small-dimensions.md)
- [Small seals](small-seals.md)
- [Clients and name servers that stall](stalled-clients.md)
- [Stalls that were seen once, on machines that are gone](stalls-seen-once.md)
- [The pass of the repeated hour is stated, not inferred](stated-passes.md)
- [A time without an offset needs a stated zone](stated-zones.md)
- [UPDATE, DELETE and ON CONFLICT on stream tables](statements-that-change-records.md)
- [Storage](storage.md)
- [Old records answer from summaries](summaries.md)
- [Each changed window was added up again for every view](sums-of-stretches.md)
- [The table clock commits conclusions, not reports](table-clock.md)
- [string_agg, renaming, defaults and lengths](table-definitions.md)
- [One table of holds, and a cutoff that goes before the deletion](table-of-holds.md)
- [A table's zone places stored times, and no more](table-zone.md)
- [Taking over on workers](takeover.md)
- [Temporary tables](temporary-tables.md)
- [Tests that fail now and then were provoked with stalls](tests-under-stalls.md)
- [Planning and carrying thousands of views](thousands-of-views.md)
- [The types time and bytea](time-and-bytea.md)
- [The cluster's time is an interval](time-as-an-interval.md)
- [Drops leave tombstones](tombstones.md)
- [When views outrun the processors](too-many-views.md)
- [Totals follow their sources](totals-follow-their-sources.md)
- [Transactions over the catalog](transactions.md)
- [An error's code says what happened](truthful-errors.md)
- [The watermark takes its turn among transactions](turns-among-transactions.md)
- [Input that can be read in two ways](unclear-input.md)
- [Uneven nodes in the simulation](uneven-simulation.md)
- [Memory that nothing counted: uploads in flight, and lists of changed groups](uploads-in-flight.md)
- [The catalog checks what a commit leaves, as it applies it](valid-at-commit.md)
- [Reading and printing values](value-formats.md)
- [A view on a view is recomputed from its source's rows](views-on-views.md)
- [Standing queries](views.md)
- [What counts against a caller's patience](waiting-for-partitions.md)
- [Text is cut in runs and read by the vector, and no odd input may lose by the frames](ways-in.md)
- [What a scan still costs](what-a-scan-still-costs.md)
- [What cannot be confirmed is refused](what-cannot-be-confirmed.md)
- [What followers keep](what-followers-keep.md)
- [What receivers hold](what-receivers-hold.md)
- [What the fixes of 0.4.0 cost](what-the-fixes-cost.md)
- [What the fixes of 0.5.1 cost](what-the-fixes-of-0.5.1-cost.md)
- [What the workers cost](what-the-workers-cost.md)
- [What wakes a loop](what-wakes-a-loop.md)
- [Where the time goes](where-the-time-goes.md)
- [Who leaves out a final that has no row for its subscriber](who-leaves-out-empty-finals.md)
- [Widths of pane sets](widths-of-pane-sets.md)
- [A witness outside the machine](witness-outside.md)
- [The write path: where a record's time goes](write-path.md)
- [A write is known before it shows](writes-are-known-first.md)
- [When most clocks are wrong](wrong-clocks.md)
