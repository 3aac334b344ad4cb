# Schemas

## The problem

A utility that tried 0.5.1 ranked the lack of schemas and working tables third among its blockers. Only administrators could create a table, all names shared one space, and dbt, `pg_dump` and most migration scripts stopped at their first statement.
A relation's name was also the key of four maps in the catalog, and was used as one text by HTTP, the native protocol, events, metrics, tombstones, backups and the audit log.

## What a relation is called

| option | why not, or why |
|---|---|
| A schema's id in each definition, and maps keyed by a pair | `TableDef` is in a header that every layer from `partition` up includes, and every message that shows a name would have had to learn of schemas |
| `schema`, a zero byte, and the name | No old name can collide with it, but every error, label and event would need a conversion, and a missed one sends a zero byte to a client |
| `schema.name` without quotes, read by which schemas exist | Old names stay, but a schema `a` and a table `"a.b"` could not both exist, and a restore could make a key mean something else |
| **One canonical text, with quotes only where a part has a dot or begins with a quote** | Chosen. Every name of 0.5.1 without those is its own key, so nothing below `catalog` changed, and events, metrics and system views needed no work |

Its price is one conversion. Finalizing renames the relations whose names need quotes, and that interrupts a load into such a table as any rename does.
Their senders still give the bare name. Letting every such text fall back to `public` would have let anybody who may create a view stop the senders of `a.b`, by creating `"a.b"`.
So the catalog remembers the names that it quoted, only those fall back, and a text that fits two relations is refused.

## Stored views

A plain view already kept the names under which it knew its sources, and was bound against a catalog of only those. It now keeps its search path too.
The first hit along that path among its sources is the one that the whole catalog gave at its creation, so no list of mentions is needed. A view from before has no path, and is bound in a catalog of the old layout, so its text and sources are never converted.
A materialized view has a plan, and needed nothing.

## Rights

Rights on a schema are kept in the user's map of rights, under the schema's id. Inheritance, fences, the check at commit and restores then worked as they were.
`USAGE` is part of `State::allows`, and not of looking up a name as in PostgreSQL, because feeds and subscribers name relations by id.

Three things that PostgreSQL allows would have been holes here:

- Everybody had `CREATE` on `public`, which meant views. Reading that as PostgreSQL's `CREATE` would have let every user of an upgraded cluster make tables, so the old right stays apart.
- The owner of a materialized view could have granted it to themselves, and gone on reading after losing the table. Only the owner of its tables may grant it.
- A colocated dimension lives in another table's partitions, so it needs `admin` there.

A node that is cut off from the catalog runs statements by its old copy, as long as the table's partitions vouch for it. With a search path, a new table can hide an old one without the old one changing.
So a new name raises the epoch of its namesakes in other schemas, and a write checks its name again whenever it checks its rights.

## Wrong guesses

- The usual user name, `millrace`, is also a system schema, so `"$user"` made every `CREATE TABLE` fail. The first comparison with PostgreSQL showed it. `"$user"` now never means a system schema.
- `DROP SCHEMA ... CASCADE` as one step would have lost the erasure receipts that the proposing node adds to each `DropTable`. It is a step for each relation instead.

## `millrace schema`

A view's text has the names of its day. Replaying the renames was rejected, since the catalog has no history, and so was printing from the plan, since a plain view has none.
The text is reworded instead: each mention gets today's name, an alias if that differs, and a subquery if its columns have changed in a way that the text could notice. The result is bound again, and compared with the stored plan or columns.
That comparison found the one fault of the first version, a column that named its table's old schema. It also finds the zone of a materialized view of 0.5.1, which did not record it.

What stands in the way: a plain view over a system relation cannot be bound outside a node, so its rewording is only parsed.

## The tools

ADBC 0.11 could not run `SELECT 1`, since it learns the types by the names of their receive functions, and `pg_type` had none. Alembic needed only schemas and comments.
dbt's adapter puts a comment before every query, which kept its queries from being reworded, and reads `pg_rewrite`, `pg_depend` and `role_table_grants`. conda-forge and Debian do not have it, so its statements are imitated.

`DROP COLUMN` was left out. Plain views, comments, open transactions and running subscriptions all go by a column's position, and in a stream table so does every stored file. `time` and `bytea` as column types were left out too.
