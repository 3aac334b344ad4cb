# Sending a large window whole again took time by the square of its size

- **Found by** the simulation, in seed 437 on `698837b0`, where a topic's keys had 1 KiB of memory.
- **How it showed.** After a failover, a topic lacked a late record for over 60 s. Comparing a window of 256 rows with the topic took 7 s, and one of 817 rows had not ended after 50 s.
- **Cause.** If the old keys do not fit in memory, `Replacement` deals with one share of them at a time. It read all old keys and all new rows from disk again for each share.
- **Fix.** It divides keys and rows into up to 16 parts, and those again, until each fits. So a row is read once for each division. For 2,000 rows in 1,000 bytes, that takes under 2,000 steps in place of 18,409.
- **Rejected.** A least size for a share would have changed only the simulation's tiny rooms.
- **Cost.** Such a window's old keys are written to disk once more, and its rows again if the keys take over 16 times their room. None of its rows is sent before the last has come, where one share's were.
- **Test.** `Replacement.TakesFewStepsForAWindowFarLargerThanItsRoom`. The fix shifts the seed's schedule, so the seed proves nothing.
- **Seed 810** on `698837b0` showed it too: after a recovery its sender met no error, and took some 12,700 steps in `end_replacement` without catching up. It passes with the fix, though its schedule may have shifted too.
