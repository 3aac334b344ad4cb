# UPDATE, DELETE and ON CONFLICT on stream tables

## The problem

Every write so far could be sent again, and the cluster does so by itself after a failover. `SET kwh = kwh * 10` cannot. There are no locks and no transactions across partitions, and a statement may touch 100 million records.

## Options

| option | verdict |
|---|---|
| Log the statement, and let each leader evaluate it | One entry would be unbounded work, followers do not decode records, and subqueries and joins would have to be in the log |
| Leaders evaluate it in steps, and log a cursor | Exactly once through a failover, and no rows travel. But it is a second query executor, and an error in row 50 million comes after 50 million changes |
| Stream the scan's rows straight into edits | A scan that is retried after a failure takes a new snapshot, and would see the statement's own changes |
| **Read all, check all, then compare and swap** | Chosen. It is the ordinary executor, with its joins and spilling. A statement that is not allowed has changed nothing |

An edit is sent again only if it surely had no effect. Comparing alone would not make a resend safe: between the two tries another statement may have put the old value back.
Nor can a lost answer be settled by reading the record, since two sessions that both add 1 expect the same result. So that case is `40003`.

A stale edit is judged again, as under PostgreSQL's READ COMMITTED, by running the same plan for those keys alone. `UPDATE ... FROM` keeps one change for each key; otherwise the second would be stale, be judged again, and apply twice.

`ON CONFLICT DO UPDATE` first looks its keys up, and only then writes. Trying the insert first would save a round trip for new rows, but an error in `SET` would then leave them saved.
The lookup sees staged rows, so it answers only when those are committed. Otherwise a `WHERE` could skip a row for a value that is never saved.

## Rights

A grant of `write` on every table had the bits of `UPDATE` and `DELETE`, which meant reference tables alone. Turning it into grants on the present reference tables would miss future ones, and `REVOKE write` would leave them behind.
So the user remembers which of those rights spare stream tables, until they are granted or revoked again.

## What went wrong

- On a reference table, `DO UPDATE SET id = ...` looked up the row to replace by its new key, and overwrote another row. The script that is compared with PostgreSQL showed it.
- Two rows with one key were first refused outright. Random statements showed that PostgreSQL refuses them only if the earlier takes effect, so each row now carries whether a later one has its key.
- With `millrace.allow_incomplete`, an `UPDATE` would have skipped a missing partition with a warning. These statements ignore that setting.
- A cancel abandoned the edits on their way, so 30,000 records changed after the client had read the table to see how far the statement had come. The session now owns those edits, and an error waits for them. Sending in waves that cannot be cancelled would have let one slow partition idle the others.
- An expired record counted as stale, on the belief that the next read would not find it. A view may keep it for weeks, so the statement never ended. It is now refused. Changing it would break the leaders' promise that nothing changes in expired time, and skipping it would leave a row that a `DELETE` had matched.
