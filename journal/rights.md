# Taking a right away

## The problem

The same statements were given to Millrace and to PostgreSQL 15. `REVOKE ALL ON ALL TABLES` left a table readable, `GRANT INSERT` allowed `DELETE`, and a
dropped user's session took the rights of the next user of that name. A node that was paused through a `REVOKE` went on sending windows.

## What a grant means

Rights that add up cannot express "everything but this table". Entries that deny would, at the price of rules about which wins. Instead `ALL TABLES` expands to
the tables that exist, as in PostgreSQL, and a `REVOKE` is tried on a copy of the catalog and fails if the right is still there. That covers every way of
holding a right, including later ones such as plain views.

The first version made a step for each user and relation. Timing it with 400 users and 1,000 views stopped the catalog's nodes for over a minute, since each
step copied the user's rights. With one step for each user it takes 0.3 s, and the `REVOKE` 0.7 s. Dropping relations had the same shape, and now clears grants once for each change.

## Nodes that have not heard

Writes are fenced by an epoch in each partition's log. Reads have no log to be fenced in, and a subscription asks nobody.

| | |
|---|---|
| Ask the catalog before each delivery | Exact, but every node would call the leader at the rate of its events |
| `REVOKE` waits for every node | One dead node would block it for good |
| A lease from the catalog | Cheap, since the heartbeat renews it. But with users, all queries and finals would stop with the catalog's majority |
| **A lease from the catalog, or from any partition of the table** | |

A `REVOKE` raises the table's epoch in all its partitions before it returns. So one partition that confirms an epoch no newer than the node's shows that no `REVOKE` has
finished unseen. The revoker then tells every node, and waits out the 2 s only if one is silent. That wait must start after the fence, or a partition could renew a lease during it.

## Logins

A user has a random incarnation, and a login names it. The catalog's version would have served too, but a transaction does not know it, and a replayed old log would give
different nodes different ones. The password's salt would have ended SQL sessions at every change of password.
