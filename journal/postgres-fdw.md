# Reading through postgres_fdw

## The problem

`postgres_fdw` failed at `SET search_path = pg_catalog`. That looked like the only obstacle. A log of what it sends to PostgreSQL 15 showed a second one:
it begins every transaction with `REPEATABLE READ`, and no option changes that. Millrace keeps no snapshot beyond a statement.

## Options

| option | verdict |
|---|---|
| Accept the level and give `READ COMMITTED` | Two scans in one plan could disagree without any error |
| Keep snapshots for the transaction | It needs pinned snapshots on every leader that outlast failover, and the same for views |
| Allow one statement that reads, and no write | Chosen. For a single statement the two levels mean the same, and the rest is refused by name |

PostgreSQL pushes filters, aggregates and most joins of one server's tables into one query, so those work. A rescan or a second foreign scan fails.

Only the path `pg_catalog` is newly accepted. Under it, a bare name in `FROM` is not found and writes are refused, so no statement changes a table that PostgreSQL would not have found.
`TUMBLE`, `subscribe()` and the like still find bare names.
