# An erasure was refused while the log only waited for a flush

- **Found by** `ManyErasures.AVacuumGetsItsTurnWhileSweepsBeginByThemselves`, once an unrelated timer had shifted its schedule. Its long keys fill a log of 2 MiB several times a second.
- **How it showed.** `erase` failed with "the table's disks are too full", on disks that were empty.
- **Cause.** The [refusal on full disks](disks-1-waiting-erasure-holds-retention.md) looked once at whether the replicas' logs had room. A log that has outrun its flushes has none for a tenth of a second.
- **Fix.** The leader refuses only if they have had none for a whole second.
