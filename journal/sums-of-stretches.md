# Each changed window was added up again for every view

## The problem

`bench hub` saved 341,000 records a CPU-second with 30M meters, and the aim is 420,000. The benchmark charged 643 of a record's 2,930 ns to the analyst, so we expected to find joins.

A profile showed otherwise. `analyst_ns_per_record` is all that the background workers do except slices. Of its 771 ns with 15M meters, the analyst's queries were about 100. The mergers' reads of changed windows took 152, and their comparisons 169.
A window had 60 to 96 panes, since each stretch keeps about four deltas beside its first pane. Each of 500 views searched all of those for its district's 100 to 400 groups, which lie scattered among 10,500.

Figures are ns for each saved record, from single profiles of 15M meters on six nodes. The nodes and the load shared six cores of a host whose load was 95 to 150 on 32. Every run's answers were right.
**Whole runs say little there.** The old build gave 247,000 and 261,000, and the new one 262,000 and 270,000, with 8,800 to 14,500 revisions and histories that were merged or not by chance.
So each gain is that of its part of the profile. Parts that nothing touched, such as admission and applying panes, were 2 to 13% cheaper in the later profiles too.

## What each change gained

| change | part | before | after, in two runs |
|---|---|--:|--:|
| The second subset of a stretch makes its sum for all groups, and later ones take their cells from that | Reads of the mergers | 148 | 50, 52 |
| The same | Comparing windows | 158 | 105, 116 |
| **Not taken:** [small references to a change log's entries](patches/light-change-log-entries.patch), and one for all the pieces that lack an entry | Listing changes, on the loop | 30 | 9, 10 |
| The same | Netting and reading them | 109 | 91, 114: not shown |
| A subscriber's read of a change uses the node's own reading of the clock. A small change of a colocated dimension takes effect at a beat. These two were not run apart | Raft envelopes, in thousands | 148, 142 | 116, 100 |
| | Sending, waiting for sockets, and the log | 460 | 379, 371 |
| A woken worker wakes the next, and a submitted job wakes none meanwhile | Waking workers, and their sleep | 89 | 68 |
| **Not taken:** planning a removal decodes the removed cells once, and looks no key up twice | That | 70 | 71: nothing |

The patch gains about half a percent, and its test has not been run. The later profiles had it.

**What they cost.** A change of a colocated dimension is acknowledged up to a beat later, which is 32 ms under load. The sums live in the memo of decoded blocks, under its limit.

## Shards that disagree

One run, beside a compiler, collapsed: 130 scans for each record, and finals a minute late. Shards had disagreed 1,975 times. Each reader then asked both shards for a new round, the rounds of hundreds of readers kept the shards apart, and after four tries each scanned the table.
[An earlier run](restating-and-reading-less.md#the-pace-of-restatements) had the same signs. A reader of changes now stops asking for rounds after the fourth try, and looks twice a second until a seal or restatement has brought the shards together.
It pauses once for each 100,000 records, and for 20 s at most, so small tables are as before. Finals still go to the table, since they cannot wait. In the one run with this, acknowledgements stalled for 3 s, shards disagreed 130 times, and no subscriber's window was recomputed. [The rest is open](bugs/shards-1-disagreement-feeds-itself.md).

## What stands in the way

A run with 4M meters took 118 CPU-seconds, and one with 15M took 198. So about 90 s do not depend on the records, and two thirds of those are the loops'. Drawn out to 30M meters, before these changes:

| CPU-seconds, of 294 | | what to try |
|---|--:|---|
| Loops: the kernel's sending, receiving and waking | 27 | Fewer leaders. Six answer each request, and the history's load leaves them spread |
| Loops: admitting, correcting, logging and applying | 35 | No function takes over 1.5 |
| Loops: all else | 54 | It is flat. Each request with a correction calls its own node's audit log, 80,000 times with 4M meters. Each change of a dimension reads the clock, in six messages |
| Scans of slices and deltas, with netting and packing | 48 | Deltas are scanned for twenty sets about every 2.5 s |
| Reads and comparisons | 29 | These changes halve it |
| Patching panes, and planning removals | 24 | Read runners-up only for the cells that need them |
| Flushes and merges | 20 | |
| Searches | 11 | In merged history, half is the kernel's copying of whole blocks |
| The analyst | 10 | |

An idle cluster with these views and subscribers takes 0.13 cores, and the run ends with a minute of that. The allocator takes 4.7% of all.
The lateness of changed rows was not won back, since it is the pace of restatements that saves a fifth of the views' work.
