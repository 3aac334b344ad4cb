# A restore refuses or waits, and never guesses at erasures

**Problem.** A restore guessed in three places, and each guess was a known issue of 0.5.1.

- It gave a live table's partitions 5 s to tell of their erasures, warned, and went on ([sim-18](bugs/sim-18-copy-with-an-erased-key.md)). On five real nodes with two of the source's replicas paused, the erased key was readable in the copy in both of two runs. Without the pause it was gone.
- It told a table from its copies by names and by which tables had existed side by side ([restores-8](bugs/restores-8-erasure-in-a-copy.md), [tops-2](bugs/tops-2-name-of-a-former-copy.md)). Each fix had left another history that looked the same.
- It hashed up to 65,536 spellings of each invalid row, to find keys of which it had only receipts ([erase-11](bugs/erase-11-expired-invalid-rows.md)). 40,000 such rows took up to 22 s, and a key of three columns among 40 numbers was still missed.

**Invariant.** A restored table opens only once all erasures of that table, and no others, are applied.

## Which table is which

| option | verdict |
|---|---|
| Keep each table's former names too | Still a guess: a copy that takes over under a new name looks like one that was only looked at |
| Draw a random identity at `CREATE TABLE`, and fill it in at `--finalize` | Backups from before that have none, so they would need the names again |
| **Derive it from the cluster's random id and the table's id, and store it only in a restored table** | Every backup of every release gives the same identity for the same table, with no conversion. Chosen |

`--as` draws a new identity and lists its ancestors. The parent alone would not do, since it may be gone without a trace when its grandchild is met.
The erasures of an ancestor or a sibling never count, just as they do not reach a live copy. Only the operator knows whether a descendant has taken the table's place, so the restore asks.
A table that an earlier release restored has the secret and no ancestors, so it is asked about too. That is the price of deleting the matching of names.

It asks only if the answer matters. Erasing a customer from a table and from its copy gives two receipts with different times, so a comparison of whole receipts would ask after every such erasure. The comparison is therefore by key and by the time covered.
What the restored backup itself knows of a copy needs no answer either, since that backup shows the table as it was afterwards.

## What counts as missing

A partition that does not answer is asked for 30 s. A damaged backup counts if it is later than the restored one, or if the cluster has had a recovery. Counting every earlier one would let any old damage stop the restore of the newest backup, which has all that the earlier one promised.
A damaged file of receipts does not count if the table itself has answered.

The catalog used to forget a dropped table altogether once 1,000 later ones had receipts, so a restore could not even warn. The entry now stays, at about 100 bytes.

## Invalid rows

| option | verdict |
|---|---|
| Search harder | Any limit leaks, and each partition needs the receipts of all the others |
| Drop them | The count, the feed and the time of what went wrong would be lost for nothing |
| Keep those whose stored key has no receipt | Invalid rows lie in any partition, so again each needs all receipts, which had taken nodes of 256 MiB to 361 |
| **Restore them without text, key and cause** | One flag in the request. The backup still has the text. Chosen |

The first plan was to replace the rows by tombstones, but that tree has no key and can only be appended to. So the restore empties it with one rule, sweeps it, and appends its rows again from a snapshot. That happens only if it has an invalid row.

## Objects that backups share

One flipped bit in a shared component made the next `--keep 1` succeed with a backup that could not be restored. A backup now reads back every piece that it reuses.
Comparing the store's ETag would spare the transfer, but a directory has none, and an ETag says what was uploaded and not what the store can still give. Reading a sample would find the damage only after `--keep` had removed the last sound backup.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Backups

Each partition's receipts are an object of their own, and `DROP TABLE` copies them into the catalog. A restore collects those of all the location's backups and of its cluster (`backup/command/known_erasures.h`), finds their keys by hashing the image's, and logs them as rules with a sweep (`backup/node/later_erasures.h`).
A saved window that `before` cuts is computed again. If it has no input, it is blanked only for an erasure that came after the backup. So is every total that still has its source's windows.
An invalid row may have expired before the erasure searched for it, and a receipt cannot be searched for in a text. So after any later erasure, a restore writes the tree of rows set aside again without the invalid rows' texts.
Colocated dimensions get the receipts that their table has gained since they were attached.
A restored roll-up counts as unpurged, so that the next `VACUUM` deletes its replaced rows. A partition that gets receipts from its cluster asks for one at once, since the logs may have a dropped table's rows.
A table's identity follows from its cluster and id, and a restore stores it in the new table. `--as` draws another, and lists the ancestors (`backup/command/kinship.h`). [The journal](restores-refuse-or-wait.md) says when a restore refuses.
