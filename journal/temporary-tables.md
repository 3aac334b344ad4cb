# Temporary tables

## The problem

Analysts and tools such as dbt make working tables that nobody else should see. A table in a schema of their own is logged by the catalog, copied to every node and put in each backup, and it outlives a session that dies.

## Options

| option | why not, or why |
|---|---|
| A hidden schema in the cluster's catalog, dropped when the session ends | Each change is a round of consensus and reaches every node and backup. A node's death would need a collector |
| Steps in the transaction's draft that are never saved | The draft is replayed on each new catalog, and is split when a write saves a table early. Both would have to know which steps to leave out |
| A new kind of relation in the binder | Every statement that takes a reference table would need a second path |
| **A private catalog of reference tables, laid over the cluster's** | Statements make the same steps as for any reference table. One place sends a step to the private catalog, and refuses one that would have the cluster's refer to it |

None of these was measured. A session without temporary tables gets the shared catalog itself. One that has any copies the catalog's maps of pointers for each statement.

The private catalog is an immutable value, so a savepoint and a rollback only copy a pointer. Each version holds its own memory from the sessions' share, which prepared statements use too. The queries' pool was the alternative, but an idle session would then starve running queries.

## What stays refused

PostgreSQL makes a view of a temporary table temporary too. Here it is refused, as are temporary views.
