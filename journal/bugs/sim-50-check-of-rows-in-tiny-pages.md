# The simulation wanted thousands of pages within the 60 s of a notice

- **Found by** the simulation, in seeds 2429 and 2597 on `441bd96e`. The check asked for more than is promised.
- **How it showed.** "The last word never came", for a view of rows with pages of one row and 3,223 records.
- **Cause.** A window of that view took 7 to 15 s to compare and send, at a round trip a row. A restatement of six windows first waited for one's 30 s, and its last came 72 s after the last record. The subscriber had been told `changed` in time, which is [the promise](../../docs/reference/promises.md). The last check wanted the rows too by then.
- **Fix.** A subscriber of a view of rows in tiny pages must have the rows or the notice within 60 s, and the rows within 20 ms more for each page that the table's records fill. So that limit is longer than it was. All other subscribers must still have the rows within 60 s.
- **A view two levels up.** The 5 s of a final were already not asked of such a view, nor of one directly on it. Seed 2320 asked them of a view on the latter, whose source took 4.1 s over a burst. It reads the same pages, so both rules now cover every view with a view of rows under it.
- **Not built.** Fetching a window's next pages ahead would shorten this. With pages of the real size, a round trip is a small part of a page's time.
- **Test.** Those seeds take the same steps, and pass.
- **Seed 2597 had another cause,** which was traced later on the same commit. Its subscriber had a row policy and `emit=changes`. A restatement waited 30 s, since a window in pages had just been sent whole. While it was being sent, a window came into doubt, so it was planned anew (`ChangeFollower::start_over`), and waited 30 s more for the windows that it had itself just sent.
  The notice came 35 s after the change, and the right rows 74 s after it. So no promise was broken, and nothing was lost. The seed passes because its pages allow more time than that, and not because they took it. The second wait remains.
