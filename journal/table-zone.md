# A table's zone places stored times, and no more

## The problem

[Stated zones](stated-zones.md) ran a whole `INSERT` in its table's zone. So one condition archived 18,800 records and then deleted 19,200. The repeated hour was refused only in the last conversion.

## Options

| option | result |
|---|---|
| Run `DELETE` and `SELECT` in their table's zone too | The archive and its source can have different zones, and a join has no one table |
| Use the table's zone only in the last conversion | `SELECT raw::timestamptz` would silently move by the offset, in programs that are right today |
| Refuse every statement in which the two zones differ | Refuses `WHERE ts < '2026-02-01'`, whose meaning the manual gives |
| **Bind each use of a zone twice, and choose after binding** | Chosen |

A local time that flows into a stored `timestamptz` takes the table's zone, and must be clear. That includes other columns than the event time, since `COPY` and the manual have it so. All else takes the session's.
The choice is made in place. A set of expressions, which the older checks used, cannot tell `'2026-02-01'` in the list from its twin in `WHERE`.

`date_trunc('day', ts)` as a stored time was Berlin's midnight, and by this rule would be UTC's. A daily job would then store each day twice. So both readings are computed, and must agree. `LOCALTIMESTAMP` does, and still works.
The check is made of `CASE` and `fail with`, which 0.5.0's nodes know. A placed time that then passes a filter or join is refused likewise, if the statement uses the session's zone anywhere. That rule is coarse, but spares a second analysis of the data's flow.

Nested uses double the expression at each level. Taking the inner marks out would avoid that, but then `date_trunc(...) + interval` no longer contains its `GROUP BY` key.

One change is silent: a `generate_series` by days from a time with an offset now steps in the session's zone, as its `SELECT` does. A source has no expression to check.
The arguments of `CALL` stay in the table's zone. They are event times of that table, and there is no query to disagree with.

## Poolers

A pooler restores what the session reported, so "no zone" needs a name of its own. Taking `SET TimeZone = 'UTC'` for no zone would move the times of all who follow the error's advice. A made-up name makes drivers warn.
So it is `Etc/Universal`, a real name for UTC that nobody is likely to choose. This also mends the reverse: a client with `PGTZ=UTC` matched the report, so the pooler never passed its zone on.
