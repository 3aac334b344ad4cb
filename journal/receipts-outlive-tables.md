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

An erasure that runs at the same time as its table's drop may fall between the collection and the commit.

Reading every backup's receipts was the first plan. A year of daily backups would then have each partition load 365 files, where the last has all that the others have.

At first the earlier backups of other clusters counted too. An erasure in a staging copy then took the key from every later restore of the original, which still had it.
A copy's later backups must count, since nothing tells a copy from the original's successor.
