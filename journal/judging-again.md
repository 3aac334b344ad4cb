# Judging a changed record again

## The problem

A record that somebody changed during an `UPDATE` was judged by running the whole plan again for its key. By then the statement had changed the others, so its subqueries saw its own work: 9 of 10 statements stored wrong values.

## Options

| option | result |
|---|---|
| Keep the first run's snapshots | They are on other nodes, and do not survive a failover |
| Keep all that the subqueries and `FROM` gave | A join of a table with itself would bring all of it to one node, also when nothing is stale. A correlated subquery has no one result |
| Fail whenever a statement with a subquery meets a change | Honest, but leaves it half done where PostgreSQL succeeds |
| **Carry the joined values with each change** | Chosen. It is what PostgreSQL does for `FROM` |

The plan of a change only adds columns to its records. Those that are used travel with the change, and the second plan joins them back by key, in place of the operator that made them. Uncorrelated scalars are taken from the first run.
They cannot travel as columns, since one that fails must do so only for a row that reaches it.

An answer that depends on a column which may have changed is computed again if it does not read the statement's table. If it does, it is kept while that column is equal, and otherwise the statement fails.
It also fails for a small dimension that is joined with a large table, where the binder swaps the sides. Holding the large side instead would cost every such statement, to serve a rare race.
