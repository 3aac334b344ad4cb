# A bug fails the work that meets it, and not the node

## The problem

Any exception that left a spawned task ended the process, and so did any broken invariant. A bug that a definition or a record brings out repeats on every node and at every start. So one view could take the catalog's majority, which a `DROP` needs.
[An earlier decision](dropped-errors.md) kept that for entries of the log, where it is right.

## The decision

An invariant of the layers that only compute throws `std::logic_error`, as a failed `at()` does. It is no `Error`, so nothing in the storage layers catches it, and one that is thrown while an entry is applied still ends the node.
Each spawned task of the views and publications has an owner that knows what to do:

| where the bug shows | what follows |
|---|---|
| A pane set's share of a scan | That set fails, and the scan goes on for the others |
| A pane set on its merger | The set is suspended, so its views are computed one by one, and only the faulty one fails |
| The rest of a shard's work | The shard's replica is made anew within 5 s, as after a restart |
| A read, a rendering or a subscription | Its client gets `XX000` |
| A roll-up | It saves nothing, holds its records, and tries again |
| A publication | It shows the error, and tries again |
| A task that tends the work of many | It starts again after a second |

| option | verdict |
|---|---|
| Turn every exception into an `Error` where a coroutine ends | Rejected. The storage layers would take a bug for a failed disk, and a repair that repeats it loses data |
| A second kind of invariant, chosen at each of 50 places | Rejected. The next one would be written the old way. The layer decides |
| Catch in tests and the simulation too | Rejected. They would miss what they are there to find. Only `millrace node` survives bugs, and the harness fails a test whose node has logged one |

A segmentation fault cannot be caught, so [stored views are checked](valid-at-commit.md) as they load. A bug in a shard's planning that repeats still delays all views of that shard.
The tasks of erasures and backups are not guarded, since they change stored data, so a bug in one of those still ends the node.
