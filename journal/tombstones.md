# Drops leave tombstones

**Problem.** Writes do not ask the catalog, so nodes that are cut off go on saving into a table that has been dropped. The statement waits until they have
heard, and ends in `57P03` if they cannot. What it still owed was then known only to the memory of each node that had seen the name go, by name, for an hour.
That was wrong in both directions:

- A node that had restarted knew nothing, so the repeat of the drop returned at once, and records were acknowledged into the dropped table
  ([core-40](bugs/core-40-repeated-drop-does-not-wait.md)). A `CREATE` of the name never waited.
- A node that had missed the word of the drop's end waited for it again, and failed if two nodes were down ([paused-11](bugs/paused-11-complete-drop-is-waited-for-again.md)).

| option | why not, or why |
|---|---|
| Wait for all nodes whenever a name is missing | With any two nodes down, every `DROP ... IF EXISTS` would fail |
| Store each node's memory on its disk | It mends the restart, but not a node that got the whole state and never saw the name |
| Drop in two steps, and keep the table in the catalog until the second | Every reader of the catalog would have to pass over such tables, and users and renames would need the same |
| **A tombstone in the catalog, by the change's version** | All nodes know the same, for exactly as long as it is owed. Chosen |

A tombstone has the names, the dropped tables' placements, and the tables whose epoch rose. The statement waits for those and then clears it, so a drop
takes two entries of the catalog's log. If the statement fails, the catalog's leader keeps trying. Any statement that finds the name gone, or would give it
to something else, does the same waiting and clears it too. Nodes that have been removed are not waited for, which frees a name whose nodes never return.

A `CREATE` waits before it changes anything. If it waited afterwards, its repeat would fail with "already exists", which a script takes for success.
`CREATE ... IF NOT EXISTS` waits even if the name is taken, since a failed `DROP; CREATE` may have taken it.

When a table is dropped, an earlier tombstone that waits for its epoch takes the table over as dropped. Otherwise dropping the table would have freed the
name of a view that cut-off nodes still answer by.

This deleted `Removals`, its message to every node, its hour and its limit of 256.

## Two neighbours

**A move failed transactions** ([core-75](bugs/core-75-alter-during-moves.md)). A table's version told both routers and transactions that it had changed. Routers
need the placement, so the version stays, and the table also counts its moves. A transaction compares the difference. Entries of earlier layouts count no
moves, so they replay as they ran.

**Dropping 100 tables stopped the nodes for 7 s** at 20 ms a sync ([end-6](bugs/end-6-drop-of-many-tables.md)). The plan was to delete the files on a worker. That needs
the trees to stay unopenable across a crash while their directories still stand. It was simpler to share the syncs: all the trees of one change go to the trash,
each table's directory is removed, and one sync of `tables/` covers them all. That is two syncs for a change, where it was three for each table.
