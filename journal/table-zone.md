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

## One rule, after the first one failed

The above gave conditions the session's zone, and tried to find the places where the two zones met. A tester found three that it missed within half an hour: a stored value's twin in `WHERE`, an `IN` list, and a series whose start came by a subquery.
The usual incremental load left out 4 of 24 rows. The wrong guess was that such meetings can be found in the plan: they also go through the table, from one statement to the next.

| option | result |
|---|---|
| Mend each shape | The next shape would be silent again |
| Refuse if one local time is placed and another is left to the session | `WHERE ts < '2026-02-01'` alone would still silently pick other rows than in 0.5.0 |
| Run the query in both zones and compare | Twice the work, on two snapshots |
| **Every use that is not a stored local time must agree in both zones** | Chosen, though it is the third option that was rejected above |

A statement that succeeds now stores what it would in the table's zone alone, as in 0.5.0. The analysis of shared values is gone. A mark that is evaluated during binding, as in an `IN` list, checks its two readings itself.
A series steps in the table's zone, and needs a step without days unless it starts from a local time. The price is more refusals, some of them only around a change of the clocks, as for `now() - interval '1 day'`.
A plain list of `VALUES` picks no rows, so it is computed in the table's zone, and `CURRENT_DATE` works there as in 0.5.0. Adding a constant interval without days needs no zone, and no longer doubles the expression.

## Poolers

A pooler restores what the session reported, so "no zone" needs a name of its own. Taking `SET TimeZone = 'UTC'` for no zone would move the times of all who follow the error's advice. A made-up name makes drivers warn.
So it is `Etc/Universal`, a real name for UTC that nobody is likely to choose. This also mends the reverse: a client with `PGTZ=UTC` matched the report, so the pooler never passed its zone on.

That name broke the upgrade. PgBouncer keeps the default of the first node that it met, and sets it on every other: `UTC` on a new node, and `Etc/Universal` on an old one, each of which then stated a zone.
So a session reports `UTC` unless it began after the upgrade was finalized. That leaves a pooler which outlives the finalizing. It sends the same words for a client with no zone as a fresh one does for a client in UTC.

| what PgBouncer's `SET TimeZone='UTC';` means | result |
|---|---|
| UTC, and the changelog says to restart it | Forgetting that moves every local time, silently |
| No zone | Nothing is refused, but a client that connects with UTC gets the table's zone for good |
| **Either, so a local time that depends on it is refused** | Chosen |

It is known by its exact text, since drivers and the manual write `SET TimeZone = 'UTC'`. That is reported as `Etc/UTC`, so the pooler restores it beyond doubt. Other poolers were not tried.
Until the upgrade is finalized, PgBouncer sends nothing for a client that connects with `UTC`, which so gets the table's zone, as in 0.5.0. No node can see that.

In 0.6 the doubt ends at `--finalize`: see [pooler-1](bugs/pooler-1-pooled-utc-before-finalizing.md) and [pooler-2](bugs/pooler-2-a-pooler-outlives-the-stop.md).

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Zones in an INSERT

`INSERT`, `seal` and `restate` refuse any local time that comes twice or is skipped, also under a cast or `AT TIME ZONE`. In a session with a zone, one that is only compared is read as in PostgreSQL.
