# An erasure was not sent for the older open windows

- **Found by** a model tester who had not written the code.
- **How it showed.** A view of rows had 240 open seconds. After `erase` and `VACUUM` its subscriber still had the erased meter's rows in all but the newest 128. A replacement of the view left those rows too.
- **Cause.** Only the newest 128 open windows are revised. For the others the sender forgot what it had sent, and a provisional message must name each row that it removes.
- **Fix.** The sender keeps those versions among the node's baselines, which have a budget and are shared. After an erasure it removes their rows, as `incomplete`, and `VACUUM` waits for that. If the budget has pushed one out, the subscription ends with `57P03`, since a subscriber that resumes forgets its provisional rows.
- **Rejected.** An empty `incomplete` that names no row: a client applies it as a difference, and keeps everything. Removing a window's rows once it is no longer revised: with a lateness of five minutes, rows would vanish for three of them, with no erasure at all.
- **What stays.** A `DELETE` reaches those windows only with their finals, as any other change does.
- **Tests.** `erasure/test_open_windows.py`. The end for lack of room has no test.
