# Rights go by what a change does

## The problem

Each statement asked for rights on what it named. A model that tested 0.5.0 found four changes that did more: `CASCADE`, a view that closes a dimension's past, a view whose right went before its commit, and the drop of the last usable administrator.
The audit log had the same fault, since its rows came from the parse tree.

## The options

Only the last was built, so there are no numbers.

| option | against |
|---|---|
| Ask for more rights in each statement | It misses what others add before the commit, and the next statement with a side effect |
| Check inside each step | A dimension is closed by `CreateView`, `ReplaceView` and `AlterTable` alike. A transaction may also pass through a state that it does not end in |
| Compare the catalog before and after | A pass over its relations for each change by a user who is no administrator |

## Beside 0.5.0

All replicas must judge a logged change alike, so they compare only from layout 7 on. The session's own node compares at once, when it drafts a change and just before it proposes it.
Until the upgrade is finalized, that leaves sessions on old nodes, and a race as long as one proposal.

The first plan was to change `State::allows` for views that read no table. But replicas call it for a commit's authority, so a view over such a view would have existed on old replicas and not on new ones. The rules for reading therefore take a layout too.

## Decisions within it

- **Plain views go with a relation that the user administers.** Otherwise any reader could block `DROP TABLE`. They hold no data. Materialized views of other tables do not go, since they have subscribers.
- **A lock that a node never saw is inferred.** A counter of locks would be exact, but could not be stored before layout 7. `revocations` counts locks and revoked tokens, so a session ends when that and the password have both changed. If the password is the same, its holder could log in again anyway.
- **Cursors on system tables do not need a majority.** They catch up if the node is out of touch, and otherwise go by its copy, since drivers read those tables when they connect.

## The audit log's room

Statements that change nothing let any login fill a section in 2 s. Counting them in one row would have left `ALTER ROLE` on oneself, and more sections would only have changed whose rows are lost.
So each user's changes have segments of their own, and a full section takes from the largest user. The user is coded in the segment's run, which 0.5.0 stores as any other.
Pure fairness would have let a few hundred past users crowd out new rows, so below an eighth of the section age decides.

## What is left

- The rows for `CASCADE` come from the state just before the proposal. A dependent that is created during that one round trip is checked, but got no row. That was [mended later](bugs/audit-gap-cascade-without-a-row.md).
- Changes without a row were [mended later](audit-before-the-change.md), and so was [`/metrics`](bugs/drivers-17-dropped-admin-on-cut-node.md).
