# Transactions over the catalog

## The problem

`BEGIN` was accepted and nothing was undone. Reloading a topology with `BEGIN; DELETE; INSERT; ROLLBACK` left it empty, and a typo in
`DROP MATERIALIZED VIEW v; CREATE ...` lost the view. `DROP TABLE a, b` dropped `a` and then failed on `b`. All were one fault: a statement
sent its changes one by one, as it went.

## Options

Only the last was built; the others fell on paper.

| | why not |
|---|---|
| Change at once, and undo at `ROLLBACK` | Others see the empty table, a dropped table's files are gone, and a node that dies undoes nothing |
| Locks in the catalog | They need leases, deadlock detection and two more commits a statement, and an idle client would block every reload |
| Commit only if the catalog's version is unchanged | Placement and other users' views change it all the time |
| **A draft in the session, applied as one logged change that checks what it touches** | |

A statement is bound against this node's catalog with the draft applied, so nothing below the binder knows of transactions. Ids are the
one difficulty: a draft numbers what it creates from 2³¹, and the log renumbers.

Version checks alone would have given `40001` to two sessions that insert different keys, which worked before and works in PostgreSQL. So a draft
remembers that it has only added rows, and moves them onto the newer table. A statement that commits by itself is run again after a conflict, but in the extended
protocol that is only possible before its tag is sent: the conversation looks whether `Sync` is next.

## Stream tables

Records cannot wait in a draft, and `CREATE TABLE` followed by `INSERT` without a commit is how most drivers are used.

- Committing the whole draft at the first write would lose atomicity in silence.
- Creating the table under a hidden name would be atomic, but needs collecting after a crash, and does not help `ADD COLUMN`.
- Chosen: the write saves that table's definition alone. If that would mean dropping an older table for good, it is refused.

An error aborts a block, or `DELETE; INSERT (fails); COMMIT` would commit the `DELETE`. A block that has only written records is excepted: rows that are set aside
are an everyday error, and its `ROLLBACK` could only fail.

## Things that went stale

- `INSERT ... SELECT` read its own rows, since each scan takes a snapshot when it opens. One snapshot for the statement would not survive a leader's failure, so the rows are
  gathered first. Five million took 1.1 s, with 22 MB spilled.
- A subscription's join read its table once. Refreshing the join's hash table would have missed scalar subqueries and shared `WITH` queries. Instead the stateless
  stretches of the plan start anew when a table changes, while `DISTINCT` and `LIMIT` go on between them. A join with a stream table was as stale, and is refused.
- For a column that takes an open field from a view, rewriting the view would change what its finals mean, and the types may differ. The `ALTER` is refused.

## Plain views

A view is stored as text, since plans hold closures and change with each release. Text alone would let `*` grow and break on a rename, so each view lists what it
reads, with the id, name and width of that time, and is bound against a catalog of just those. That catalog has no users, which is also what lets a grant on the view suffice.
The price is that a view keeps its creator's time zone throughout, where PostgreSQL fixes only its literals.

## Costs

Three nodes on a machine with a load of 60 on 32 cores, so these are the nodes' CPU times, from one run, and rough.

| | small | large |
|---|--:|--:|
| Creating 600 materialized views | 0.15 s in one transaction | 8.4 s for 600 more, one by one |
| Reloading four tables of 1.4M rows in one transaction | | 8 s |
| A point query: on the table, through a view, and with 1,000 views | 3.0 ms, 2.5 ms | 3.6 ms |
| A sum over 5M rows: on the table, through a view | | 16 ms, 15 ms |
| Renaming a view: alone, among 1,200 | 3.5 ms | 10 ms |
| SQLAlchemy reflecting 2 and 2,207 relations | 35 ms | 120 ms |
| `pg_stat_activity` with 2 and 3,002 sessions | 0.5 ms | 8 ms |

Each `INSERT` into a reference table still copies and checks the whole table: 5,000 single rows in one transaction took 4 s.
