# Row policies

## The problem

A utility that tried 0.5.1 ranked the lack of rights by row fourth among its blockers. A plain view on `current_user` filtered reads, but could not be subscribed to, so each region needed its own copy of every view.
Rows also leave by many ways: SQL, HTTP, `watch`, exports, cursors, lookups in dimensions, summaries, errors, counts, and the outcomes of writes. Three features that read rows were being built at the same time.

## Where the rule lives

Only the last option was built, so there are no numbers for the others.

| option | against |
|---|---|
| Filter in the partitions and mergers | They would need users, and a pane is shared by all readers |
| Add a filter to each scan of the finished plan | A lookup in a colocated dimension has no scan, and a view of rows is read from its table, whose policies must not apply |
| Add it where the binder names a table, and audit the other callers | The next feature that asks for `SELECT` leaks by default |
| **Have the check for `SELECT` refuse a restricted user, and give the condition only through a second function** | Chosen. Forgetting policies then gives a refusal |

`ReadRights` has the same default: a reader declares the conditions that it applies, and one that declares none fails for a restricted user.
`PREVIOUS` and views of rows were merged afterwards, and each needed one line. Writes needed none, since `State::allows` takes the rights to write from a restricted user, and every port and fence asks that.

## Decisions within it

- **A condition is text with its columns by position.** A bound expression could not have been printed again, and plain text would have needed rewriting at each rename, which races with `CREATE POLICY`.
- **`SELECT` on a restricted table does not cover its views.** It did before, so enabling a policy would have left every total readable to the very users that it restricts.
- **A plain view applies the reader's policies too, unless it was granted.** PostgreSQL needs a grant for any view. Here, whoever may read its tables may read it, so an administrator's view would have been a way around.
- **A sender without `SELECT` is not restricted.** PostgreSQL refuses its inserts. That would stop a utility's ingest at the moment that somebody enables a policy for readers, and such a sender could probe keys before. It may [only add rows](bugs/policies-writer-without-select.md), though.
- **Any change of a user's conditions ends their readers,** also a widening. Swapping the filter of a running subscription would have left it with windows of both meanings. Renames and others' policies end nothing.
- **`AS_OF` finds the latest visible row,** as PostgreSQL's `LATERAL` would. Giving no row where a hidden one is in force would tell that there is one. A colocated dimension under a policy is sought from the client's node, since a partition's index has all rows.
- **A restore creates each relation with its policies in one step.** A reference table has its rows from its creation.

## What it costs

`bench/policies.py` has 400 subscribers on three nodes, each getting 50 of a window's 20,000 rows. The nodes shared three cores of a very busy machine. These are their processor times, over six turns of each kind.

| | a window: median | range | subscribing all: median |
|---|--:|--:|--:|
| No subscribers | 27 ms | 19 to 31 | |
| A filter each | 53 ms | 37 to 64 | 305 ms |
| A policy each | 57 ms | 51 to 68 | 332 ms |

In an earlier run of three turns, the medians were 57 and 58 ms.

A point read under a policy took the client's node 425 to 515 µs, against 372 to 407 without, in three alternating runs. The condition is parsed and bound for each statement. Caching that was not tried.

## Wrong guesses

- A filter's subscriber gets a final even if no row passes, to keep its cursor fresh. Under a policy that [told when others' alarms had rung](bugs/policies-empty-final.md).
- Taking out the barrier after the condition failed no test, not even 600 random queries whose terms fail on hidden rows. The condition stands right at the scan, and earlier terms guard later ones anyway.
  It counts only if the condition cannot move to the scan, as over a costly column of a view of rows. That case is now a test.
- Dropping a role that has no grants fenced nothing, though `pg_has_role` or a role above it may have given rows.
- Withholding all of a table's metrics would have silenced Prometheus's alerts. Only the counts of records go.

## What stands in the way

A policy cannot have a subquery, so a table that maps operators to districts must be turned into roles or policies. A subscription's filter has to be one expression.
A reference table's rows could be folded into it, but then each edit of that table is a revocation to fence, and the policy depends on the table through drops, renames and restores.

Times still tell a little: a condition on a hidden key may end sooner than another.

So do changes. A subscriber whose cursor is older than the change logs learns [on which days](bugs/policies-resuming-tells-of-hidden-changes.md) the table has changed.
