# Checking the promises about late records

**Problem.** Late records had just been built, and the model that checks them had been rewritten with them. It knows one kind of view: a count, a sum and a maximum by one key.
So the promises were listed again from the manual, and checked from outside, on real processes, by a recorder that shares no checking code with the tests.

## What was checked

Tables had the default options, but for the runs about retention and rates. Two uneven live feeds ran beside late trickles, floods, bulk history and meters' whole days.

| promise | how | result |
|---|---|---|
| A late record is saved, as promptly as others | Every reply, and the table set aside | None was set aside. Without faults, 0.05 s at p99 against 0.07 s for live ones |
| A read counts all that was acknowledged | About 250,000 windows of reads, often right after a late record, against a recomputation with the subsets of the records in flight | Held |
| A final counts what was saved before the watermark passed, and comes once, in order | 85 subscribers of 19 views, half of them changing nodes by cursor | Held |
| Every subscriber ends with the last word, or is told the period | The same | **Broken:** find 1 |
| Within 60 s, and usually 10 | From the acknowledgement to the first message that counts the record | At most 37 s. See the figures |
| Whole at most every 30 s, and never unchanged, under `emit=final` | Each message against the one before on its connection | Held |
| Only changed rows under `emit=changes` | The same | **Broken:** finds 2 and 3 |
| `restatement` never falls | Across resumes too | Held for windows and periods. Find 5 |
| A closed window's first rows come whole; `changed` before `restate_within` | Single records, over HTTP, in SQL and in `millrace watch` | Held |
| Roll-ups count what is saved at the edge of retention | Records 23 to 27 s old under a retention of 25 s, with kills and pauses, and in five backups that were restored | Held |
| `frozen_before` and `allowed_lateness` | Their edges, and a write through another node right after each of 30 `ALTER`s | Held |
| Backups and `millrace verify` work beside late records | Run every few seconds in each recording | None failed |
| A flood stays within `--memory`, and delays no final | 47 million late rows in 45 s, on nodes of 256 MiB | 247 MiB, and finals within 0.8 s |

The views had tops and ranks, `HAVING`, `DISTINCT`, `first` and `last`, sketches, floating-point sums, NULL keys, hidden keys, gaps, calendar and closed-right windows, and `window_end` in filters and keys.
Sixteen views were also followed at once over one HTTP stream, by `subscribe()` and by `millrace watch` under kills and pauses, and compared with the same queries ad hoc.
Other runs had six nodes with restarts of all, two nodes added and two drained, and 20,000 more groups in 256 MiB, so that pane sets were suspended.

Seconds from a late record's acknowledgement to the subscriber, on a shared machine, after the fixes:

| | `emit=changes`: median, p99, worst | `emit=final` |
|---|---|---|
| Nodes added and drained | 2.0, 2.9, 3.0 | 17, 23, 32 |
| Kills and pauses | 1.1, 3.5, 5.0 | 21, 30, 31 |
| Kills and pauses, in 256 MiB | 0.5, 2.3, 22 | 19, 23, 32 |

## Finds

1. **A view that hides its keys left subscribers of changes with duplicate rows, for good, and without any fault.** Mergers list a change once for each version of the window that they gave to anybody.
   That is harmless for rows that are put in by key, but such a view's rows are replaced by value. They are now compared with what the subscriber itself has.
   Two tries at a test passed on the broken code: reads give out no version that counts, and a node's subscribers share one. It takes new subscribers on different nodes between two restatements.
2. For the same reason, other views sent one change as up to four equal messages. They are now one.
3. One late record resent a window of 400,000 rows whole, and the next did so again, once the mergers had let its panes go. That is now at most every 30 s.
4. A subscriber that began at a chosen time got the rows of windows from before it. It now gets their period.
5. After a resume the first `progress` had `restatement` 0, which is mended. `progress` can still be ahead of the last cursor, as the manual now says.
6. `ALTER MATERIALIZED VIEW` could not set `restate_within`. It now can.

These remain:

- Under `emit=final` and steady late records, the median delay is 20 s, not 10. Restatements are sent in order, so one window that waits for its 30 s holds back the others.
- Under `emit=changes`, a failover or a move of a merger can bring a window whole and unchanged: 0.5% to 6% of the restated windows in those runs. A node does not know the digest of a window to which it has added rows.
- History loads at less than half the rate of punctual records. With three views and `INSERT ... SELECT`, in three alternating runs of 4 s: punctual 4.1 to 4.5 million rows a second, meters' whole days 1.7 to 1.9,
  shuffled years 1.5 to 1.6, and the last four minutes 1.3 to 1.6. The punctual rows of a statement were all in one pane, which favours them.
- With 60,000 groups in 256 MiB, 2% of them late all the time, and 30 subscribers, the views were suspended and recomputed, and a read of one's whole history did not end in 200 s. That was before find 3 and the
  sharing of surveys, and was repeated only with 20,000 groups, where it ended.

## The checks that late records replaced

Bounds in place of one right answer are as strict as the new promises. These were not, and are now:

| check | it allowed | now |
|---|---|---|
| What a final must count, in the simulation | Anything at all, in a table with a feed timeout and no limit on lateness | What was saved before the fastest feed had passed the window |
| A window that is passed without a message | A lost final, if a restatement followed | It is judged as an empty final |
| A change whose window retention took | Silence | A `changed` period must hold it |
| A subscription that ends with `72000` | Any, once retention had begun | Only if a final that it lacks is gone |
| Only a late record changes a final, in the fault run | Every message after the run's first late record | Its rows must differ from the last on that connection. The simulation has this too, and the 30 s |
| `restatement` | To fall at a resume | It may not |

The stricter simulation passed 1,000 seeds, and the fault run both of its tests. Three planted bugs show that the new checks bite: they fail at seeds 0, 0 and 87.
One guess was wrong: that a window's first message is always `final`. If it changed before the subscriber reached it, it is `restated`, as in a read.

## A second check, with losses and old cursors

The first check had kills and pauses. This one added cuts, empty and old disks, `recover --give-up`, and subscribers that go back to any cursor that they ever had.
Each row said which records it counted: a writer had one batch in flight, and added its own power of two to a summed column. So no subsets had to be guessed.
No record was lost, and no read or first final was wrong. Two last words were, and both are mended.

1. **A loss left a subscriber with the rows of a window that it had emptied,** if that was over 10,000 slides back or from before the first final. Only late records put a loss there.
   Sending every such window has no bound, so the subscriber is told their period.
2. **A quiet view's cursor was renewed with an empty window that had rows.** They had been announced as `changed`, and so never sent. That message now counts as a renewal. Reading the code found this one.

One guess was wrong: that after a resume, a window from before the first final comes as changed rows alone. The cursor says where the subscription began, so it comes whole.
Only an empty window's first rows can then lack the mark `whole`, and they are all its rows.
