# The catalog checks what a commit leaves, as it applies it

## The problem

A statement checked its step against the catalog that it saw. Applying the step checked only what somebody had thought of, mostly that an id still existed. Model testers found six ways between the two, of which two ended most nodes at every start.
Each new kind of object had brought checks in pairs: one where the view is replaced, and one where the publication, policy or retention is made. Neither ran at the commit.

## The decision

`query::check_validity(before, after)` is the one check. A transaction calls it for each statement, for each part that a write saves, and whenever the catalog has moved on. From layout 9 the catalog's replicas call it as they apply the commit.
It looks only at what the change has touched. The checks in `CREATE OR REPLACE`, `CREATE PUBLICATION`, the policy statements and the writer of saved windows are gone.

| option | verdict |
|---|---|
| One more expectation for each pair of steps, like `ExpectColumns` | Rejected. That is how the pairs were missed, and it cannot see a write that saves half a transaction |
| Store each view's columns and types beside its plan | Rejected. Stored views lack them, and those are the ones that may be invalid |
| Move the plans into the catalog's layer | Rejected. It moves expressions and windows too. The replica is given the function instead, as it is given the upgrade |
| Compile the view as the check | Rejected. Compiling depends on a node's zones and memory, so replicas could disagree. The check reads only the plan's positions and types |
| Refuse every commit that another has overtaken | Only before finalizing. Unrelated statements would fail each other for good |

The expectations stay where a plan cannot tell: which fields a view picks from an open column, a column that only its text names, and all that concerns plain views, which have no plans.

## Before the upgrade is finalized

Replicas of three releases must then apply an entry alike, so none can check. The proposing node checks, and must know that nothing came in between.
Every release since 0.5.0 refuses a proposal with `judged_at` if another node's statement was committed since or is pending. That was made for requests that outlive a pause, and serves here too. The node keeps its own transactions out meanwhile, and judges again after a refusal.
Only transactions that replace or stack a view of either kind, publish one, cascade, or give a retention, go this way. Each costs one more round trip, and gives `40001` if it loses for a minute. A node of an earlier release can still make an invalid view.

The node also applies the transaction by the old rules, and refuses it with `0A000` if it would fail or leave other `authors`.

## Views that are invalid already

`window::check_bindings` is also asked as a node first needs a view, and again when its tables change. An invalid view is left out, like one that is too large for the node. A change that finds it invalid may leave it so, or it could not be renamed, nor its table altered.
A shard's stored layout may still name its pane set, so a leader checks each set's joined columns too.

A view that reads beyond its dimension's columns would become valid with any new column of that type. So `ADD COLUMN` binds its text again, and is refused unless that gives the same plan.
If an earlier release has already added such a column, only the text shows it. So a node binds the text of a view that reads a dimension's column without having its name anywhere. The view is invalid if that text names a missing column, or does not read this one.
A wrong column whose name happens to be in the text is not found. Binding every joined view's text at each start would find it, but would also let a change of the binder stop views that are right.

A restore is not checked. Refusing one view would refuse the whole backup.

## A write in a transaction

It still saves only its table's steps, and not all that came before, since `ROLLBACK` must be able to undo the rest. That part must now be valid by itself, on the catalog that the whole transaction fits. So must the rest after it.
Any failure there is the transaction's own, and gives `0A000` where some gave `40001` in every run. Steps that name a user do not pass a drop of that user, or an opposite grant.
