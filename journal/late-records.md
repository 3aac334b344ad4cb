# Late records are ordinary rows, and a restatement moves nothing

**Problem.** In 0.4.0 a record behind the watermark was set aside, and only its sender was told. A monthly bill turned `final` with 5 kWh
of a meter that had sent 12, because one reading came an hour late, four weeks before the month closed. Mending that took an administrator's
`CALL restate`, which scanned every row set aside, dropped all open panes, held up reads of its period and cancelled a running backup. One late row under a
five-minute sliding view caused 90,001 to 930,001 records to be scanned, of 1.8 million. One late reading resent all 1,000,000 rows of its day (64 MB), while a
0.3 s read took 14 s. Every wrong guess about a sender's progress lost rows in the same way, which was six of the known issues.

## Options

| | how | why not |
|---|---|---|
| Restate automatically, with the old machinery | The clock restates what no feed had promised to be past, and the write waits for that | At the utility's rate one row can rescan 450 million. It needs a budget, and a write that finds the budget spent is `late` again |
| A pending tree | Late rows wait in a second tree, which scans read too. Restatement N moves them over, so a pane at N has exactly the rows through N | Identity needs two lookups, and a load of history is written twice. A closing window needs the pending rows anyway, so its final is no exact cut either |
| One tree, and exact cuts | Scans for panes leave out the rows of later restatements | Rows in components have no log position, so this needs a list of keys to hide, in every scan |
| **One tree, and results that have at least a number** | The leader saves the row at once. A number says which changes a result has for certain | Two results with one number may differ, so whoever applies a difference must know what it is a difference from |

Only the last was built. The others were rejected by reasoning from the figures above.

## The design

- A row that is saved before the partition's seal is a **change**. The partition notes its time and that seal. A window's first final has every row that was logged
  before the seal passed its end, so the change alters a final only if the window's end is at or before that seal. Without the seal, every record that was late for a
  sliding window's pane, but not for the window, would have had that window sent twice.
- A **restatement** is a number. The clock issues one at most every 2 s while a node reports pending changes, each partition logs it in an entry without rows, and the clock then
  has the changed times. Nothing but the announcement waits for it, so a partition that is down holds up nothing more than it did.
- `ChangeHistory` has those times. It is exact up to 64 restatements and 512 ranges, and then folds old restatements together, in steps that grow with their age. A first draft was one map from time to
  the last number. It could not be bounded: where old and new ranges alternate, joining any two neighbours makes an old range new.
- The late rows are logged a second time, in a field of the entry, and every replica keeps them for a minute, in a thirty-second of `--memory`. Mergers take them from there as delta panes.
  - Keeping them only on the leader would make each failover rescan every changed pane. With 2% of records an hour late, that is every pane.
  - Keeping the entries' frames instead needs no new field, but pins the punctual 98% too: 60 s of 1.5M records of 15 bytes on three replicas is 4 GB.
  - A bulk load only marks its times. Rows older than any open window get the first half of the room, so history cannot evict what live finals need.
- `CALL restate` is no restatement any more. Each partition writes its rows set aside as ordinary late rows, and the call then waits for the next number. That deleted the queue of
  restatements, the finals that they held, and the known issue in which a full disk kept all of those waiting.

## What it costs

- A read of a closed window must ask every partition whether it has pending changes, unless `allowed_lateness` is 0. So it needs every majority, where it used to need only the merger.
  The alternative was to acknowledge a late row only once the clock knows of it, which is a tenth of a second and a second majority on the write path.
- An accepted loss now restates all time, if the table saves late records. A result may have counted a row that was lost before the clock heard of its time.
- The history is most of a clock's reading, which goes to every node ten times a second. At first a seal cost 38.8 KB after 170 restatements, and 21.2 KB after 70. It is now sent only when a restatement is done.
- The same went for the logs. The clock's entries had up to 14 KB of history, and a partition's 1.2 KB. The simulation found that in 2 seeds of 1,200: a follower that caught up took over 256 KiB into a
  log that was full. A clock's entry now has the history only if it has changed, and a partition's replicas derive theirs from the entries.

## Retention

A late record can be saved a moment before its window's records are due, and the roll-up must still count it. Waiting some seconds would be a guess. Instead each leader reports a time before which
it takes no record and has no change that the clock lacks. In a table with roll-ups, retention does not pass the least of those.

## What the full benchmark found

All tests passed before anybody ran `grid` at full size with the new default. It then gave 168,000 records per CPU-second (156,000 to 184,000), against 1,134,000 for 0.4.0, in runs of 40 s. The loop took 3,500 ns
a record and scans 2,000, while panes cost as before. One meter in 1,000 is days behind, and each restatement had 600 views recompute those old windows for subscribers that had never been sent them.
The benchmark's checker also called 60 to 85 of those windows wrong, and was then changed to pass over windows from before its run.
[Following changes](following-changes.md) and [delta panes](delta-panes.md) have the remedies. Most of the gain is that the benchmark's subscribers give `from`, and now get only `changed` for earlier windows. Subscribers without it still pay.

Afterwards, in three alternating runs of 60 s on an idle machine, `grid` gave 984,000 (908,000 to 1,047,000) against 1,001,000 (799,000 to 1,005,000). With `--late-percent 2` it gave 896,000 (830,000 to 915,000),
but a minute's run sends few of the records that are up to an hour late. One run at 100 times the speed, which does send them, cost 2.4 times a punctual one.

## How it is checked

The simulation's model had one right answer for each final. It now has bounds: the records that a window must count, and those that it may. It searches the subsets of the latter for one that
gives the count, the sum and the maximum, so a row that is counted twice in place of another does not pass. Run against the code before delta panes, with `emit=changes` still refused,
it failed on stale reads and on late finals within the first 75 seeds.
