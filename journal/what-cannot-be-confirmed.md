# What cannot be confirmed is refused

## The problem

Six holes had one shape: where a node could not tell whether something was allowed, it allowed it. Four had tests that were expected to fail, and two were caveats in the manual.

| what could not be confirmed | what happened | now |
|---|---|---|
| A login, on a node that is cut off | A dropped administrator could run `status` and `recover` | Both need the secret there. `/metrics` leaves out names |
| That a lost catalog had no `REVOKE` among its last changes | The right came back in silence | Every user is locked |
| Whose plain view one without an owner is | A dropped user's view passed for an administrator's | The upgrade suspends its grants |
| Whose expression failed | The error quoted a hidden row | Only the code is told |
| That a table's writers can bear a watermark | A reader's first view made their records late | It needs `admin` |
| Nothing: the commands were sent the whole catalog | Any login read every view's text | Definitions go only to readers |

## Choices

**Recovery takes no login.** It runs just when no login can be confirmed, so the flag that let it pass unconfirmed is gone, and its requests are for nodes only. A cluster without a secret can have users too.
There the command asks to count as a node, and the kernel must name the nodes' own account as its owner. That account could read the data directory anyway.

**Metrics still go by the users that a node last knew.** Refusing them would blind monitoring just when it is needed. Only one family of figures names tables and feeds, and the rights are confirmed before it is added.

**Locking is PostgreSQL's `NOLOGIN`.** One flag for the whole cluster would have been shorter. But the operator could then only open everything at once, before repeating the lost `REVOKE`, since SQL needs a login.
With a flag for each user, they unlock an administrator first. Unlike PostgreSQL's, it also ends open sessions. Feeds that log in stop until the review, which is the cost.

**Stream tables stay visible to every login.** Hiding them would make `status` call a cluster healthy while a hidden table has no leader, and a sender would take a revoked table for a dropped one.

**Only ownerless views that have grants are suspended.** Marking the others too would make a later `GRANT` give nothing, for no reason that its author could see. Administrators' views have no owner either, so those need one `CREATE OR REPLACE`.

**A hidden error hides the reader's own mistakes too.** Marking each expression with its view would have to survive every rewrite of the plan, and one missed rewrite would leak. Errors about the cluster, such as `57P03`, keep their text.
