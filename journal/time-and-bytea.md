# The types time and bytea

## The problem

Time-of-use tariffs need a time of day, and Django, Avro and Parquet all have both types. Without them a Parquet file's binary field loaded only if it was UTF-8.

## Representation

| option | result |
|---|---|
| A new id for bytea, beside the one that aggregate states use | Two ids with one layout, and a second entry in every table of types |
| **Bytea is the states' type** | Chosen. Storage, sorting, hashing and the binary protocol needed no change |
| A time is an interval with a rule | 16 bytes, no zone maps, and comparisons by a row at a time |
| **A time is a new id over 64-bit slots** | Chosen. It takes the paths of `bigint` |

Sharing the id had one trap. The function that reads a percentile's sketch took the states' type, and could be called by its quoted name. Nothing could give it a value before, and now a bytea could. It has lost its signature, so only the planner can call it.

PostgreSQL converts a time to an interval implicitly. That one rule gives `sum`, `avg`, `to_char`, `date_trunc`, `time * 2` and `timestamp + time`, with no functions of their own.
But `CASE` and `UNION` must not mix the two, so the choice of a common type now goes by PostgreSQL's categories, which `pg_type` shares.

## Upgrades

| option | result |
|---|---|
| Refuse only what is stored, and check each plan before it is sent | Every kind of message with an expression needs the check, and a query would fail or not by where its parts run |
| **No value gets either type until the upgrade is finalized** | Chosen. A type is given in four places: by name, by a parameter's OID, by a conversion and by a function's result |

A command or library of 0.5.1 may still feed a finalized cluster. Shown a `time` column it would abort, and it would store the text of a `bytea` as its bytes.
Hiding the table would tell a running feed that it was dropped. So such a program is shown those columns as text, and the partitions refuse its rows with a message that says why.

## Loads

PostgreSQL reads `1200` as noon, and drops the zone of `10:00-11:00`. In a file the first may count seconds, as Debezium's and Arrow's numbers do, and the second may be a period. Loads refuse both, and SQL reads them as PostgreSQL does.

Parquet's binary fields are often text that does not say so. They stay text for every column but a `bytea`. `google.type.TimeOfDay` stays an object, since a running transform may read its fields.

## Checks

About 16,700 drawn expressions and 40,000 drawn spellings were compared with PostgreSQL 15. They found two differences, both mended: `to_char` lacked `AM` for a time, and PostgreSQL takes `101530.5` for a date if a zone's name follows.
Of two faults in one time, such as `24:00:01 Feb`, the two may name different ones, with `22007` or `22008`.

A second reader compared 54 views with PostgreSQL through corrections, erasures and a restart, and found [one wrong answer](bugs/bytea-1-zero-bytes-misordered-picks.md). The fault run's grid now has a roll-up with both types, and a view that reads them back.

## Speed

These are the processor seconds of three nodes on a busy machine, in three runs before and three after, taken alternately. The CSV file has 2 million rows, each with a timestamp and three values of the type.

| case | before | after | beside |
|---|---|---|---|
| Loading times, now 64 at once by the code that reads a timestamp's clock | 1.11 to 1.36 | 0.38 to 0.40 | `bigint`: 0.31 to 0.48 |
| Loading bytes under 200 views, which now [share their panes](bugs/bytea-2-views-shared-no-panes.md) | 4.7 to 5.3 | 1.7 to 1.8 | `text`: 1.1 to 1.4 |

Grouping, `max`, `count(DISTINCT ...)` and look-ups cost about what they do for `bigint` and `text`. Bytes take about 1.4 times as long as text to load, and up to twice as long to export, for their hexadecimal digits. That was left.
