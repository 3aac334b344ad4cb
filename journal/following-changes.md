# Readers and subscribers follow changes, and no final waits for one

**Problem.** Readers and subscribers were built for a restatement a week. A subscriber took each restatement before any newer final, for up to 2 s, and got every window of
its period whole: one late reading resent the 1,000,000 rows of its day. A reader distrusted all of a roll-up's saved windows until the saver had caught up, and gave up after 8 s if
restatements kept touching its period. With [late records saved by default](late-records.md) there is a restatement every 2 s.

## Reads

A read asks every partition for its changes after the clock's last restatement. That gives the windows to label `restated`, the saved windows to distrust, and whether the mergers must pull first.
`choose_source` is then a pure function of four ranges.

| option | why not |
|---|---|
| Force a restatement, and wait for it | A second round trip through the clock's log for each read, and it waits for changes of any period |
| Skip the survey where `allowed_lateness` is 0 | A node with an old catalog, or a change that was pending when the option was set, would give a stale answer. Such tables are surveyed too, but do without a partition that does not answer |

A top that does not fit in memory is read in parts, each with scans of its own. A late record between two parts could move a group past the ranks that were given, so such a read fails if the count of records moves.

## Subscribers

**A restatement waits for the finals that it alters, and never the other way.** The cursor has one number for all its windows. So once it says N, every later final must have N's changes.
The first design checked each final's own number against the cursor, and read it again if it was behind. By reasoning, about one live final in seven would have been read again under steady
late records, for every view at once, and a window that was published as empty has no number to check. Holding the restatement back until the subscriber has passed its last altered window needs no check at all.
Only a subscription's start still reads altered windows as history.

The cursor also names the restatement that it is in, and one that resumes finishes that first. Starting afresh with the newest would never end for a client that loses its connection often.

**Unchanged windows.** The clock knows times, not rows, so a record that a view filters out still alters its window. Each subscription keeps a hash of each window that it has sent, in 48 bytes.
A window that comes in pages is fetched twice, once for its hash.

**Changed rows** come from two places.

| | cost of one late record | used for |
|---|---|---|
| The mergers compare the touched groups | The groups that it touches | Windows whose panes they hold |
| The subscriber's node reads the window again, and compares it with the copy that it sent | The window | Tops, views without panes, and older windows, while the copy fits |

The second alone gives every answer that users see, but not for a window too large to keep. With the first alone, a subscriber that keeps up would get whole windows whenever its view was newer than its records.
A wrong guess: that a window's count of records could say which version a subscriber has. Shards take in changes at different moments, so equal counts can hide different rows.

**Thirty seconds** count for each window, not for the subscription. A restatement that touches no window sent in the last 30 s goes at once, so an isolated late record is heard of in about 2 s.

**Measured** on three nodes that shared four cores of a busy machine, with one closed window and 20 late records sent one after another. Most of the delay is the 2 s between restatements.

| groups | rows sent for each | until `emit=changes` has it, median and worst | a read of the view at once after it, three tries |
|--:|--:|--:|--:|
| 10,000 | 1 | 1.59 s, 2.08 s | 7 to 12 ms |
| 1,000,000 | 1 | 1.57 s, 2.07 s | 50 to 77 ms |

A large window whose panes the mergers had let go was at first sent whole for every late record, every 2 s. It now keeps to the 30 s as well.

**Windows from before a subscription.** At first every subscriber got all changed windows within `restate_within`, as it had got those of `CALL restate`. In the benchmark 0.1% of the meters are days behind, so
600 views read old windows in every round: 7,370 reads of history in 20 s, and six times the processor time of 0.4.0. A subscriber that chose its start now gets only the period of those, and the same run reads no history.

**What the simulation found.** A subscriber was told `final_through` 96, resumed from its last cursor at 72, and got finals for 78 to 96. They had been empty, and had rows by a change that no restatement had yet.
Six of 1,200 seeds failed so or through the renewed cursors below. A resumed subscription now asks the partitions about each window until it meets one that had rows all along.
Then 16 of 3,600 failed because a progress message overtook a renewed cursor's window while that was rendered.

## A quiet view's cursor

A cursor died once retention cut into the window after it, though that window had no rows. Storing each view's newest expired window with rows would be exact, but needs every final of every view to be computed,
also if nobody follows it. A cursor in `progress` does not reach SQL. So a subscriber gets an empty window when its cursor has half of the retention left, which is a message that clients had to handle already.

## Roll-ups

A saved window is never overwritten, so each new version takes its room again. Saving every 10 s, records that are an hour late would store a window 360 times. Reads are right without any saving, so
the pause between batches is a quarter of the time that changes have lasted, up to an hour, or a twentieth of the retention. Half an hour of a late record every 5 s then saves its window fewer than 25 times, not 180.
One saver of a node does that at a time, and rests three times as long as it works. Old versions still stay until the window expires.

## verify

The two computations that it compares can see different records. A window that differs and has changed is read between two recomputations. It is right if it equals either, and wrong if they equal each other.
After three tries it is reported as not checked. Reporting it as wrong, or failing, would make the command useless beside a feed with late records.
