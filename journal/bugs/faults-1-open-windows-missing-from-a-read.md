# A read of a view lacked open windows just after an outage (open)

- **Found by** the fault run: an hour on five nodes with moves, seed 62, on 7aebedf and a busy machine.
- **How it showed.** 51 of 22,130 checks of a view's read failed. In the four that were printed, one of the newest windows was absent though it had acknowledged records, within 2 s of the end of a fault. The other 47 were not looked at.
  No final was wrong or late, and no record was lost. Two earlier hours on 0.4.0 had no such failure, so a late fix may have brought it.
- **Cause.** Not found. A first guess was that the table's clock lags after an outage, but a read also asks the partitions how far their records reach. The mergers' answer was not examined.
- **Fix.** None was tried.
- **Cost.** None.
- **Test.** None shows it surely. `python3 -m faults run DIR --seed 62 --seconds 3600 --nodes 5 --moves` repeats the faults, but not their timing.
