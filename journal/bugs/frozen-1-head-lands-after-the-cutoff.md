# A saved window changed after its subscribers had read it for the last time

- **Found by** reading the fix of [sim-24](sim-24-frozen-window-gets-a-later-change.md), and then shown in the simulator.
- **How it showed.** A dimension changed from 0 to 1 just before a roll-up's records expired. The subscriber got 0, 1 and 0, while the view said 1 from then on.
- **Cause.** The saver asks the clock for the cutoff, and then writes its heads. If the cutoff passes in between, the clock has subscribers read those windows again as they were saved. A head that is delayed by a second, here by a cut link, lands after that read.
- **Fix.** The clock announces such windows twice: when the cutoff passes them, and when every roll-up has reported the restatement that was then the last. By that time the saver's writes have ended.
- **Cost.** Subscribers read those windows once more. They get only rows that differ.
- **Rejected.** A hold on the records around each write would let steady changes stop retention again. Leaving out the windows whose records are due would make reads go back to the old rows while the records still show.
- **Not built.** A former saver's head could in theory land after its successor's report. A fence would stop that, but needs room in the log, and retention must go on when disks are full. Pausing or isolating the saver at over 100 moments never made a head land late: its task ends with its role, and a silent link is closed with what it holds.
- **Test.** `DelayedHead.IsHeardBySubscribers`. Without the fix, it fails when the change comes 1.4 to 1.6 s before the cutoff moves.
