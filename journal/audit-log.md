# The audit log

## The problem

After 400 new users, their grants, a `DROP TABLE` and a failed login, each node's log had three lines, all from its start. An operator could not say who had changed what.

The log must have a row for each acknowledged change, also after the loss of a node. It must not stop logins or reads when it is unavailable, and no flood may fill a disk or push out other rows.

## The options

Only the last was built, so the others have reasons and no measurements.

| option | for | against |
|---|---|---|
| Lines in each node's own log | Almost no code | They go with the node, and SQL cannot read them |
| Rows in the catalog | Atomic with changes of schema and rights | Every node holds the catalog in memory, and each login would raise its version. `UPDATE` would need the catalog's majority, which it does not now |
| A hidden stream table | Replication, retention, scans and backups exist. It could hold years | The first login would add a partition and a clock to every cluster. They would show in `status`, hold up drains, and be lost groups that `recover` must ask about. It takes no row without a majority, which is when `recover` and `unlock` run. Retention is by time, so it bounds no size |
| Append-only segments, copied to the catalog's keepers | No group, no election and no idle traffic. Any two disks will do | Its own small store and repair. A query reads all of it, so it must stay small. Backups do not have it |

Rows never conflict, and need no order but their times. So consensus would buy nothing. A segment has one writer, and its copies differ only in length.

## Decisions within it

- **A change waits once, after it is made.** Its row is also written before, with the outcome `unknown`, but nothing waits for that. Waiting would cost a second round of syncs, for the sake of a change that was never acknowledged.
- **A change goes on if no two disks take its row.** Refusing would forbid the `DROP TABLE` that frees a full disk, and the `REVOKE` that ends an attack.
- **The files have a thread of their own.** A small node has one worker, and a login that made it wait for a hanging disk would stop all reads.
- **Six sections have their own room.** With one, a user's `UPDATE`s or refused statements could push out a `GRANT`.
- **An unknown user's name is not kept.** It may be a password, and each made-up name would otherwise be a row of its own.
- **Names come from the parse tree, and never from a literal.** The table of a `CALL` is a literal, so it is taken once it is known to be a table.
- **A restore does not bring rows.** They would tell of nodes and sessions that the new cluster never had.

## Sizes

An `UPDATE` takes 278 bytes for its two events. On nodes with `--memory 128MiB`, 150,000 changes left 16.2 MB on each disk. Reading the 114,648 rows that remained took 0.8 s of CPU time,
and raised the reader's peak memory by 28 MB. That was one run. The delay that the sync adds to a change has not been measured.

## What is left

- The whole-cluster simulation runs without the log. `audit_test` has its own, with power cuts, wiped disks and flipped bits.
- A program that speaks the nodes' protocol with `admin` could seal or edit records without a row. Neither the commands nor the library do so, outside a restore.
