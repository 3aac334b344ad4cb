# Receipts outlive their table

**Problem.** The usual reason for a restore is a table that was dropped by mistake. The drop also took the only record of the erasures since the last backup, so the restore brought those keys back
([upkeep-2](bugs/upkeep-2-erasure-in-a-dropped-table.md)).

| where they stay | why not, or why |
|---|---|
| In the catalog, from each `erase` on | Every erasure would change the catalog, which every node saves whole, and a living table's receipts have no bound |
| In a hidden remnant of the table | Its groups would run, move and be recovered for ever |
| Only a mark that some were lost | The restore could then only refuse or warn |
| **In the catalog, from the drop on** | Every later backup has them, so `--keep` cannot lose them. Chosen |

The catalog keeps those of the latest 1,000 such tables, and 100,000 receipts of 48 bytes in all. A table whose receipts were pushed out, or whose partition did not answer at the drop,
is marked as incomplete, and a restore then says that its erasures must be repeated. Refusing such a drop would make a broken table impossible to replace.

An erasure could fall between a drop's collection and its commit, and still succeed ([drops-1](bugs/drops-1-erasure-beside-a-drop.md)). One of the two must give way:

| how | verdict |
|---|---|
| A partition refuses erasures once a drop has read its receipts | A new leader would not know, and a drop that fails would need a timer |
| Each erasure changes the catalog, and a drop that began earlier is refused | Every node saves the whole catalog for each key, and steady erasures starve the drop |
| `erase` asks every node whether it is dropping the table | A node that is silent, or has restarted, may have a proposal on its way |
| A mark in the catalog before the collection | Two commits for a drop, and somebody must clear the mark of one that failed |
| **The catalog's leader collects, and `erase` asks it last** | One round trip for each call, and nothing is stored. Chosen |

So `erase` now needs the catalog's majority. Until an upgrade is finalized the leader may run 0.5.1, and while it does the gap stays as that release has it.

Reading every backup's receipts was the first plan. A year of daily backups would then have each partition load 365 files, where the last has all that the others have.

At first the earlier backups of other clusters counted too. An erasure in a staging copy then took the key from every later restore of the original, which still had it.
A copy's later backups must count, since nothing tells a copy from the original's successor.
