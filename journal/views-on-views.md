# A view on a view is recomputed from its source's rows

**Problem.** A monthly roll-up kept a month of records, since every view read the table. Nor could a view aggregate what another had found, such as the peak of a feeder's hourly sums.

## Where the outer view is computed

Only the last option was built.

| option | |
|---|---|
| Flatten it into a view of the table | It works for sums of sums, but not for a maximum of sums, nor after `HAVING`. It also needs the month's records, or a second path for saved windows |
| Write the source's finals into a derived table, and put an ordinary view on that | It spreads over all nodes. But each level adds a watermark, a round of restatements and three replicas. A read must count every acknowledged change, so it would wait for all those in turn. Open and failed windows have no records to stand for them |
| Give the mergers a pane set that is fed by the source | Its sealed panes stand at one count of changes for each partition, which a source's rows do not have. Those panes would be state that no table can give again |
| **Recompute it from the source's rows, wherever it is wanted** | Chosen. Views that use their window's bounds were already computed so. Only the step that pulls panes differs, and the stack shares one clock, so cursors and restatements need nothing new |

The stored state is the source's id and one flag for each roll-up. The price is that one node computes a window, and each subscriber's node does so again.

## Holding the source's windows

At first the table's clock was to decide, for each roll-up, from when its windows are kept. Readers would have found that in one reading. But that time moves with the wall clock, also when nothing is deleted.
A yearly view on ten days of a roll-up with a retention of 40 would then have had no first year. A saved table's own cutoff moves only past what was deleted, so readers follow that.
The hold is a limit on a report that savers already made, which can now go back.

## Finals of long windows

A month of daily rows for a million meters has 30M rows. Reading them when the month ends took most of the 5 s, for a result of a thousand rows.
So followers and savers keep subtotals of the open window. They are a cache, checked against the partitions' changes whenever they are used.
Subtotals with very many groups are not kept: adding up 32 of them costs about as much as 30 days' rows do.
Nor does a view by meter keep any for expired records, since no change would tell it that a meter was erased from the saved rows.

## Reading just after a late record

A read must count a change that no saver has written yet, and did so by computing that saved window from its records. Under a stack, 30 late records in 30 days made a read scan the month.
Waiting for the savers was rejected, since they may pause for an hour. The reader now makes the saver's patch by itself. That serves every roll-up.

## Figures

Three nodes of 1 GiB shared four cores of a very busy machine. The source is a roll-up with 30 windows of a million meters. These are one or two runs, so trust the counts more than the times.

| | at first | now | by |
|---|--:|--:|---|
| A subscriber's final of 1,000 groups | 4.4 s, 30M rows | 0.18 and 0.43 s, 1M rows | Subtotals |
| Reading the open window, by meter | 4.1 s | 1.9 and 2.9 s | Fetching six windows' pages at once |
| Reading the saved window by meter, just after 30 late records | 4.6 s, 40M records and 30M rows | 0.33 s, 960 records and 900 rows | The reader's patch |
| Saving those 30 records' changes | 60 rows written | The same | |
| One meter's open window | 0.03 s | 0.02 and 0.06 s | |

Saving that window by meter still reads all 30M rows, in 2.5 to 3.2 s.
With 4M meters in five windows, on nodes of 700 MiB, no node passed 628 MiB. But each slice reads the source again: saving took 463M rows and 71 s.
A month of 30M meters would take hours that way. Splitting the rows by group on disk in one reading would mend that, and is not built.

## Wrong guesses

- Only a deletion was thought to empty a window. A new record can too, by making the source's `HAVING` drop its only row. The test with random stacks found subscribers that kept such rows.
  It also showed that a window which was revised, and then lost all its records, never took those revisions back. That held for any view.
- A change that comes while a window is open alters no final, so savers ignored it. A stacked view's saver reads its source as of a restatement, which may lack that change.
- The owner of a view was taken to have the right to read it. That right comes from the table, so now it comes from the source too.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Stacked views

A view on a view belongs to the same table, and goes by its clock and its restatements. It has no panes on the mergers, so whoever reads, follows or saves it **recomputes** it.
Where another recomputation pulls panes from the leaders, it reads its source's windows and aggregates their rows into panes (`read/source_rows`). Slices by group, tops and spooling work as for any view. If two slices of a window have had different source rows, those are read once more and kept on disk for all slices.

| question | answer |
|---|---|
| How does a first final get a record that was late only for the source? | The source is read with the pending changes, once every partition has logged the seal |
| Which changes does a saved window have? | Its saver follows the saver of the roll-up under it, and goes by that one's restatement. So any later change inside the window outdates it, even one that came while it was open |
| Which groups does a change touch? | The view's keys are traced down to the table's columns, and the leaders evaluate them on the changed records. Those groups are read from the source again |
| What keeps the source's windows? | Its saver tells the clock of its saved windows which may expire. It leaves out those in a window above that is unsaved, or that still has records |
| What does an erasure do? | It blanks the key's rows in each roll-up by the key. Every total above is then outdated wherever its source has windows, and is computed again from those |
| What if the source would expire first? | Its windows wait while an erasure is under way, and until the totals have saved it (`partition/clock/erasure_marks.h`). If the call has failed, the source's saver has it restated |
| Which windows can be computed? | Those that start at or after `input_cutoff()`, which follows the cutoffs down the stack |
| Why is a long window's final quick? | A subscriber's node and the saver keep a **subtotal** of each thirty-second of the open window. One is used only if a survey finds no later change in its time |

### Roll-ups and stacked views

Replaced rows of a saved window keep their room on disk. Once they take as much as the window does, its changes are saved in batches, up to an hour apart.
A window whose rows do not fit one node's memory is computed and saved in parts, with a scan of its records for each.

A window costs its source's rows, and is computed by the node that reads, follows or saves it. A node that follows or saves the view adds up the source's windows as they close, so a final has only the last thirty-second left to read.
It does that for up to about 30,000 groups for each GiB of `--memory`. For a view that is grouped by the table's key, it does so only while those windows have their records.
Otherwise, and in a query, all of a window's rows are read at once, at several million a second for each core, so such a final can miss its 5 s. A condition on the keys limits that to their rows.
Groups that do not fit the node's memory are computed in parts, and each part reads those rows again. Four million groups in 700 MiB take about 24 readings.
