# What receivers hold

A subscription sends differences, so it must know what its receiver has. 0.5.0 guessed in five places, and each guess left wrong rows for good: after a replaced query
(field-1 and field-2), an overdue notice (revise-1), finals that the merger had not sealed (engine-2), and a loss (leads-2). Testers showed each with a receiver that follows the manual.

Now `window::Sender` alone says what a subscriber may have, and every notice goes through it. Where it is unsure, a change is read and compared, whatever the mergers say.

## A replaced query

| option | why not |
|---|---|
| Refuse to replace a published view | HTTP subscribers have the same fault, and nobody can refuse for a cursor that is resumed later |
| Send all history again at once | The manual promises that no final comes again. A lowered threshold would page people for a week of alarms, after a scan of all records |
| Keep no state, and clear the ends within the longest old window of each change | From 30 to 15 minutes, a change at minute 20 then leaves minutes 0 to 15 uncounted, and 30 to 45 counted twice |
| **Keep the old windows in the catalog, and two times in the cursor** | Chosen |

The cursor says through which end the rows may be of another query, and through which the edges may. A change before the second is widened to edges that all the view's tumbling windows have in common,
and that range is exchanged. The place where old windows stop is treated as such a change at once, since the first new window would otherwise count records again.
For a publication it runs on to the last old window, so that the cursor stays exact ([exchange-1](bugs/exchange-1-erased-rows-stay-near-retention.md)).
Days in UTC and in Berlin have no common edge, so there all of the retained history is exchanged.

A publication clears only the gaps between the windows that it sends. One `clear` for the whole range was simpler, but Kafka would get a tombstone and the same row again, and a failure in between would leave a receiver without
history that retention then takes. Other subscribers have no `clear`, so they get `changed`, which they already know.

0.5.0 would refuse the longer cursor, so it is written only in layout 7. A cursor without it doubts all its windows, which is safe. The old edges cannot be stored before then, so only that kind of replacement is refused.
For views that 0.5.0 replaced, the old windows are guessed from their size.

The seeded test failed for over 30 of its first 300 seeds. Most had windows that became closed on the right, whose ends are shown a microsecond earlier than they are kept. The last 8 were an older bug (field-3). All 300 then passed.

## The bridge

Near retention's cutoff there may be no common edge to exchange from. Say that windows go from 2 days to 7, and the records before day 3 are gone. The view shows days 7 to 14, and the destination has days 6 to 8.

| option | why not |
|---|---|
| Leave all windows up to day 14 | It was built first. Corrections and erasures then miss windows that have all their records (exchange-1) |
| Send days 7 to 14, and leave 6 to 8 | One key's erasure would make a day count twice for all others |
| Send them, and take 6 to 8 back | It would lose a day for all others |
| Restate the old windows by the old query | The catalog would have to keep old plans and all that they join, and the destination would still lack the view's row |
| **Leave the cut window, which ends on day 4, and send days 4 to 7 as one window of the new query** | Chosen |

The bridge is computed from the records, as a view with that one window. Its start says that it is short. The cursor notes that it was sent, since the same time could also be where a publication's `from` stopped an exchange.
It also lists the periods of the old windows, so that the cut one is known after several replacements ([exchange-4](bugs/exchange-4-old-windows-without-a-common-edge.md)).

## A webhook's sequence

It must rise after a recovery from one node with an old position and any clock. The first plan was to put the count of incarnations in the high bits. But a cluster that was recovered is likely to be restored into a new one,
whose publications would then begin lower, and the same receiver would drop them for ever. A field beside the sequence would not help receivers that exist.

So the number is the publication's creation in microseconds, plus the time in milliseconds, plus 2^32 for each incarnation. A recovery thus outruns 49 days of wrong clock, or as much of a lost position.
A publication that is made 72 minutes later for each recovery begins above it, in any cluster.

## The resumed subscriber that lacked two records

The last promise check of 0.5.0 saw a subscriber lack two records when it left, 43 s after them. A window that was just sent waits 30 s, and its round up to 7.5 s more, on top of the restatement's own delay.
In 65 later runs every copy ended right, and the slowest change took 50 s, counting time away. So that check left too early. Two needless waits on that path are gone (late-5).
