# A backup stands for the moment at which it began

**Problem.** A backup takes hours, and 0.5.0 treated it as an instant. Testers who held one request to the store got a newer backup deleted ([upkeep-1](bugs/upkeep-1-keep-removes-the-newer.md)),
a day's totals lost ([upkeep-4](bugs/upkeep-4-backup-misses-a-day.md)), and an erasure undone by a restore ([upkeep-9](bugs/upkeep-9-erase-during-a-restore.md)).

| order of backups | why not, or why |
|---|---|
| By `began_at` | It is the clock of whoever ran the command. One fast clock would make its backup the newest for good |
| By the partitions' log positions | Of two that overlap, each can be ahead in some partition |
| One backup at a time | A slow one would hold up the backup that should follow an erasure |
| **Reserve the number at the start** | The store orders them, without a conditional write. Two that draw one number both began before either read the cluster. Chosen |

| whose backups `--keep` counts | why not, or why |
|---|---|
| The cluster's and its earlier incarnations' | This was the first plan. But a rescue cluster shares those with the real one, and after an accepted loss they alone have the lost records |
| **Its own incarnation's** | The others are named each time, until the operator deletes them. Chosen |

| what expires during a backup | why not, or why |
|---|---|
| Hold retention until the copy ends | A slow store would then fill the disks, and a hold that lapses needs a second answer anyway |
| **Copy each roll-up after its source** | Input expires only once its windows are saved, so no hold is needed. Chosen |

| numbers of restatements after a restore | why not, or why |
|---|---|
| Clear the fence of the saved windows | Their heads and tokens would still be ahead of the clock |
| Record the clock's number in the backup | The roll-ups are copied later, and 0.5.0's backups lack it |
| **Go on from the time of day** | A loss does the same. Chosen |

**Closing a table.** Its restore must state progress, seal and open feeds while nobody else may. A mark on each request would need layout 7. So the gate goes by what a restore is already:
a client, with the feed `restore`. Another client can therefore open a named feed early, which only makes finals wait for it.
A first version knew a client by its credentials, and so refused every restore with `--secret-file`, which presents none.
