# The simulation took a write that waited for a turn for a running one

Seed 2097 failed with "the watermark passed a running write, and did not name it". The check was wrong, and the clock was right.

The clock first heard of the write during [the watermark's turn](../turns-among-transactions.md). Its row was at 70.23 and the turn led to 71.43, so the clock told it to wait, and then moved. Such a write has not begun, and nothing names it. The simulation took a write for running once the clock had heard it, whatever the answer was.

Senders now count these answers in `write_deferrals_total`. If that rises while a write with known rows is reported, the simulation waits until the write may begin, as it does for a transaction. It then judges the write as strictly as any other. Other writes are still judged from their first report.

Not covered: a write that the simulation has kept unsent could be told to wait later, by a new leader of the clock. The check would then fail wrongly. No seed has shown that.
