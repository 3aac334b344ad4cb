# Dropping a column

## The problem

`DROP COLUMN` was refused, so an Alembic downgrade of `add_column` and Django's `RemoveField` failed. Components, frames in the log, view plans, summaries, policies and Kafka passes all name columns by position.

## Where the mark goes

| option | why not, or why |
|---|---|
| Rewrite the table without the column | It takes as long as a restore, and every stored plan and every frame in flight would have to be renumbered |
| A flag in `Field` | `Field` is encoded in bytes that name no layout, so it cannot gain a member |
| A set of positions in `TableDef` | Readers, plans and the aside table get only a `Schema`. Each would need the set beside it, and one that forgot would show the column |
| **A zero byte before the name** | Every copy of a `Schema` has it, no format changes, and a place that forgets it cannot be made to find the column by name. Only the places that list columns had to change |

The old name is kept after the zero byte, for the next decision. None of these options was measured: the chosen one adds no work to a table without dropped columns but a count of them for each request.

## A field that still arrives

Treating it as undeclared would stop or set aside every sender that had not been changed at that very moment. With an open column it would make each resend a conflict, and bring the values back in `extra`. So it is ignored.

After the name is given to a new column, a resend that has a value for it is a conflict, as after any `ADD COLUMN`. I first meant to call it a duplicate if the hidden value was equal. That would tell the sender that the table has a value which it does not show. An edit also takes "the same" to mean that it may subtract the sender's row from views in place of the stored one.

## Races

| race | what prevents it |
|---|---|
| A sender knows of the drop, and a leader does not. It would miss a `NOT NULL` value, or call a resend a conflict | A write says how many dropped columns its sender knows, and a leader that knows fewer answers as unavailable |
| A node has missed the drop, and a positional `INSERT` means the new positions | A statement that was bound without the catalog's confirmation fails when a partition tells it of the drop. So does a library's feed until it has saved something |
| A 0.5.1 library sees the dropped column as a live one | It has the current epoch and knows of no dropped column, and is refused |
| A load reads by the old definition while the name is dropped and added again | Its values move to the new column if the type is the same. Otherwise it fails, as it does if [a try without an answer may have stored them](bugs/reused-name-retry-is-a-conflict.md) |
| A view or policy is made beside the drop | `ExpectViews` and `ExpectColumns` |

## What depends on a column

A plain view is bound from its text at each read. Binding it again without the column is not enough, since the name may then resolve to an outer query's column, and a `NATURAL JOIN` or an inner `*` changes without an error.
So the binder reports whether the column was ever named. The views that remain go on knowing the table by its old names, which keeps a list of aliases in place.

A materialized view depends on what its plan reads, and on what its text needs to make that plan again, since `millrace schema` prints the text.

## Left as it is

Merges do not remove the values. A lake's earlier files are not written again: raising the table's `meaning` would do that, but would also restate all time for every view. So a table with a lake [cannot use the name again](bugs/lake-mixed-a-dropped-column-with-a-new-one.md).
