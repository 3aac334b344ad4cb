# The simulation asked a new roll-up for windows that had expired before it existed

Seeds 1382, 2764 and 3271 found this at f68b6fa3. A subscriber of a stacked roll-up never got its earliest windows.

The check was wrong, and the system was right. The model held that a roll-up has every window. But stacked views are
created during the run, and faults had put these off until retention had taken the first records.

| seed | the view first existed at | the table's cutoff then | the first window sent |
|---|---|---|---|
| 1382 | 49.6 s | 22 | 22 to 26 |
| 2764 | 53.3 s | 8 | 8 to 12 |
| 3271 | 67.3 s | 22 | 22 to 24 |

A stacked roll-up now owes every window that retention could not have touched when a node first had the view in its
catalog, and every window that a roll-up under it owes. Earlier windows are still judged if they are sent or read.
The change draws no random numbers, so the three seeds run as before, and pass. The first guesses, the saver's start
and the subscriber's history, were wrong.

That bound went by the time of day, and was far wider than the real cutoff. The model now asks the table's clock five
times a second, and takes the first cutoff after the `CREATE` has returned or the clock has listed the roll-up.
