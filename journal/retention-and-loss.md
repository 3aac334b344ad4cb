# What the table clock must take back

The clock's state was built never to move back. Three things need it to: a view that is dropped, a retention that is lengthened, and a
loss that is accepted.

## The hold on retention

The longest window was a number that only rose, and `CREATE` raised it before the catalog had accepted the view. Of two tables with 20 s of
retention, the one that had briefly had a yearly view still held all its records after 75 s.

| option | why not |
|---|---|
| A second command at `DROP` | A node that dies between the two leaves the hold, as does any failed `CREATE` |
| The size in the table's definition | The catalog cannot decode a plan, so old catalogs could not be migrated |
| The clock's leader reads its own catalog | One that is cut off from the catalog lowers the hold, and deletes what a new view needs |
| **Every node reports its longest view, with its catalog's version; the newest wins** | Chosen |

`CREATE` says the same to the clock after its commit, so the hold is there on return. The version also tells a leader that its own
`retention` may be stale, and it then deletes nothing.

## A longer retention

The cutoff followed the wall clock even in an empty table, so history that was once too old stayed so for good. Components straddle the
cutoff, and replicas delete them at different times, so lowering it would bring back different rows on each.

| option | |
|---|---|
| A floor for each component, or a purge that all replicas confirm before the cutoff drops | Takes any record again. Designed, not built: manifests need an era, since a follower may copy one from ahead of its log, and an old disk needs a rebuild. And a resend of a deleted record would be saved a second time |
| Keep hidden records for a grace period | Helps only within that period |
| **Move the cutoff only to just past the newest record that is deleted** | Chosen. Nothing moves back, and nothing that may be a resend is taken |

So a table that has been deleting steadily cannot take history from before that. Rows set aside needed a cutoff of their own, or the `expired`
row itself would have moved the records'. The first test failed for another reason: `ALTER` returned before the leaders knew the new
retention. It is now fenced, as a new column is.

At first the fence covered partitions, and not the clock. A test lost two acknowledged records: its nodes were killed before the clock's next
round, and came back to report those records as due under the old retention. Having each node report only what its own definition lets go
narrowed that. Reading then found the rest: a deletion takes about a second from report to log, and a leader that has the longer retention
saves records meanwhile, just below the cutoff that is on its way. A test that lengthens retention at each 50 ms of a deletion lost all 42
records at its first step.

| option | |
|---|---|
| `ALTER` waits for the clock, and then for the partitions | Not enough by itself. Leaders have the new catalog before `ALTER` returns, and it may fail half way |
| A leader ignores a cutoff that its own retention would not give | Partitions then differ for good, and backups and views go by the greatest cutoff |
| Every partition promises an edge, and the clock takes the least | One partition without a majority would stop all deletion |
| **The retention that a leader judges by is in its log, and grows only with the clock's word** | Chosen |

The clock takes reports only from nodes with the newest epoch that it has heard of, and publishes that epoch beside the cutoff. So a reading
with a leader's epoch holds the last cutoff of every older retention, and the leader logs the two together. Until then older records are
`expired`, as they were before the `ALTER`, which returns once every partition has logged this. A shorter retention is logged at once.
The simulation has a table whose retention goes back and forth.

Its first check took any saved record over 2.5 s old as proof of the longer retention, and failed 48 of 80,000 seeds. In the 14 that were traced, messages were
delayed, so the leader's time was behind, and it had saved the record under the 2 s before `ALTER` returned. The check now goes by the slowest time that a replica had
during the write. The planted bug fails the same 5 of 900 seeds under both. A first version passed those 48 for the wrong reason: asking a node for
the time made it follow the clock, which changed the run.

## An accepted loss

Nothing told mergers, so panes kept what the table had lost. A loss is now a restatement that moves no records.

- It is issued **before** the partitions resume. It cannot finish until they have logged it, so no final mixes the two states.
  A `recover` that is killed leaves them waiting, and the next one finds them.
- The clock must resume before it can be told, so a `recover` killed just then left nothing for the next to find. The clock now sees in its
  own membership that replicas were given up, and issues that loss itself.
- A replica that has diverged is proof of a loss that nobody may have announced, so discarding it is one too. It covers all time: the
  replica's seal is from after the two logs parted, and so is its leader's.
- It covers the times after the survivors' seal. Covering all time would send every subscriber a week of history ahead of live finals.
  The guess that this is always narrow was wrong: a survivor that has just restarted knows only the seal of its last flush.
- The clock may have lost its own last entries, and would give out a number that mergers already hold. So a loss's number, and the
  reading's version, go on from the time of day.
- Raising the watermark again from what other nodes remember was dropped. It would make the lost records late when they are sent again.

With numbers of their own, old restatements can be folded into one. The last 32 are kept.

## Which records move progress

Five `future` records were the median of their second. Counting only saved records was the first idea, and is worse: in a feed that replays its
past nearly all are late, and the few wrong clocks that are saved would become the median. So only `future` and `invalid` are left out.
