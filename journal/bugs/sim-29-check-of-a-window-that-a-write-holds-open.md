# The check asked for an open window that is not shown yet

- **Found by** the simulation, in seed 101163. The check was wrong, and the product right.
- **How it showed.** A read lacked a sliding window that had records, though all feeds had stated progress beyond its end.
- **Cause.** A long write held the watermark at 12 s after an outage, while the feed stated 26 s and its newest record was of 17.75 s. So the window was open, and open windows are shown only up to the first that holds the newest record. The check took stated progress for the watermark.
- **Fix.** Once a long write has begun, a read owes the windows up to the stated progress that also end by the first window with the newest record, or with a watermark that a subscriber was told. Other seeds are judged as before.
- **Test.** The seed keeps its schedule, and passes.
