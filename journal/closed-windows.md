# Windows that are closed on the right

## The problem

A register that is read at midnight counts the day before. The manual's recipe gave that reading to the next day, and differed from the sum of a day's intervals on 3,596 of 3,630 days
of a public file (37.207 for 37.279 on one). `"offset" => '1 second'` works, but then every month starts at 00:00:01.

## Options

| option | why not |
|---|---|
| Take a microsecond from each record's time | Panes, seals, changes, retention and scans all compare times with edges, and each would need the shift. One that lacked it would give a wrong final |
| An offset of a microsecond, hidden when shown | In a zone, whether a local time is an edge is judged at the instant of a change of clocks. The shift must come after that |
| **Edges are a microsecond later than shown** | Chosen. `Windows` gives the true ranges, and everything that computes goes by those. Only what users see or write is converted, where a slip shows at once |

Times are whole microseconds, so `(a, b]` is exactly `[a + 1 µs, b + 1 µs)`. It follows that sealing at `b` leaves the window open, since a record at `b` may still come.
Such views share panes only with each other. Beside the others they would add a pane of one microsecond at every edge.

## A day in two pieces

In St John's until 2011, clocks went back from 00:01 to 23:01. By `date_trunc`, the new day is then one minute, and after a gap of 59 minutes the rest. A window is one range, and
a final needs one end, so no window can equal that. The day begins at its first midnight, and the manual says so.
