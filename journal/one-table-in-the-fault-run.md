# Every feature on one table in the fault run

Most bugs of 0.5.0 were two features used together, and the fault run passed. Its corrections, its joins and its retention each had a table of their own. It also dropped the errors of most changes, and judged a subscriber only by its last word.

## Which workload grew

| option | why, or why not |
|---|---|
| `readings`, with its seven feeds | Its checker knows a record only by bounds, and by whether the table has it in the end. With erasure and expiry nearly any answer would be within bounds |
| The rewirer, which alone wrote its tables | Chosen. One writer that repeats each change until it is acknowledged knows every answer. It took over the corrector's work |

The price is that no read overlaps a change, and that a change in an outage waits. One run of four minutes made about 120 changes, which altered 2,500 windows that somebody followed.

## Keeping the model exact

- **Retention.** Whether a saved window gets a change depends on whether its records had gone. So retention runs in phases: the clerk shortens it, waits for records to go, lengthens it and reads `retained_from`. Meanwhile it changes only later times.
  A change just before a phase must still reach its windows. One that races the cutoff is not tried here.
- **Event time** starts in October 2015 and moves six hours a step. So local days and the autumn night come within seconds, and the clock hardly moves the cutoff.
- **Rows ahead of the clock** are saved again after an erasure, so a write that was given up could bring one back. A meter gets them when it is installed, before the faults or five erasures before its own.
- **The 60 s.** A stopwatch that began again after each outage, as that of the 5 s does, would seldom get to 60. This one only stands still, which is stricter than the promise. The most that it showed in the first eight runs was 10.4 s.
  A follower must hold a window's version or a later one. What it holds between versions is not judged, since partitions are read at different moments.
- **Commands** print no code, and dozens of messages mean `57P03`. They now log the code under `MILLRACE_LOG=debug`.

## What it finds in 0.5.0

Four runs found two of its bugs. Three had only kills or delays, and one every fault. Its commands log no code, so their errors were not counted.

| bug | how it showed | runs |
|---|---|---|
| tools-1 | A restored daily total lacked an erased meter's share | 1 of 4 |
| joins-11 | An erased key's new rows were acknowledged and stored nowhere | Both of the two since the clerk writes such rows |

Most of the other bugs of erasure and roll-ups need a change in the very records that are expiring, which the model leaves out.
It found none in 0.5.1. It missed [totals-1](bugs/totals-1-last-expired-total-loses-a-share.md), because that rule of the model was taken from the code and not from the guide.

## Wrong guesses

- Retention did not move in the first four runs. A change keeps one longest window of records before it for 20 s, and too little was due. Making 27 hours due passed a dozen runs, and then one waited in vain until its end.
  Clocks have gone back by a whole day, so a local day counts as 48 hours. Under constant changes, three clusters kept 48.2 to 48.5 hours of due records. Each phase now makes over 50 due.
- Only `57P03` was to excuse a restore. One node's full disk fails it with `58030` and that node's name, which is excused only during that fault.
- The restore was to go into one node, but a cluster needs three.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The grid

One table has versions, a colocated and a small dimension, and twelve views: joined and stacked roll-ups, in hours and in local days, two that are replaced, two views of rows, and two that join `PREVIOUS`. `grid.py` has their SQL and their model.

The clerk sends late records, versions and replays, updates and deletes, and changes both dimensions. It erases with and without `before`, also rows ahead of the clock. It shortens and lengthens the retention, and takes backups, while another client vacuums.
It alone writes, so each read must equal the model exactly. While records are expiring it changes only later ones, and leaves those that may be going out of its reads of the table.

Four subscribers and five publications must get each change of each window within 60 s, and end with the model's rows. At the end, a backup from the middle of the run is restored into a new cluster. That must equal the model of its time, less the later erasures.
