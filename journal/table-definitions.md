# string_agg, renaming, defaults and lengths

Analysts who came from PostgreSQL missed `string_agg`, `CREATE TABLE AS`, renaming, `DEFAULT` and `varchar(n)`. Alembic failed on its own version table.
The options below were judged by reading the code. None was measured.

## The order of string_agg

Records have no order of arrival that all replicas share. So the state keeps every value with its keys, and sorts at the end, with the value and then the delimiter as the last keys.
That makes any `string_agg` deterministic, and so fit for a view. The other choice was to demand an `ORDER BY` that is unique, which cannot be checked in general.

PostgreSQL keeps the order of a sorted subquery, and of a window's frame. Sorting by value there would look like a wrong answer, so both are refused.

Strings are kept in a dictionary, so a million copies of one take 4 MB, however long their result is. The state therefore counts its result's size in advance.

## Defaults and lengths

| option | verdict |
|---|---|
| Put them in `Field` and `Type` | Every stored schema and the library's wire format would change |
| Apply them in SQL alone, on all tables | A record would differ by its way in, and a resend by another way would be a conflict |
| Keep them with the reference table, which only SQL writes | Chosen. Stream tables refuse both by name |

A default that is the same in any session is stored as its value, so a literal keeps its creator's time zone. Any other is stored as text, and bound by each statement.
That text is cut from the statement and not printed from the tree, so it cannot come to mean something else.

Computed numerics have a precision inside Millrace that PostgreSQL's lack. `CREATE TABLE AS` drops it, or later rows would be rounded.

## Renaming

Dependents go by id, so they follow. Two things did not.

A node that has missed a swap of two tables would save records in the wrong one. So a rename raises the table's epoch, and a request that named the table fails when it learns of that.
Letting it follow was rejected, since the node cannot tell a request that began before the rename from one that began after it.

A restore found a table's later erasures by its name, and so would have brought erased keys back. It now goes by id too, and by the table's secret if both have changed.

A stream table's columns cannot be renamed. Its senders would go on using the old name, and their values would be refused or land in the open column.

## Alembic

We guessed that `varchar(n)` was all that its version table needed. A run of the real program showed that it also inserts with `RETURNING`, so reference tables have that too.
