# `INSERT ... SELECT` became five times slower on slow disks

- **Found by** a model tester of the fix of [final-1](final-1-copy-keeps-the-second-values.md), which caused it.
- **How it showed.** With syncs of 10 ms, 5,000 rows filtered from 5M took 10.6 s, where they had taken 1.9.
- **Cause.** Each batch waited for the last one's commit, however few rows it had.
- **Fix.** A query's rows have eight parts under way again. Of two with one key, either may be saved, as before.
- **Cost.** A wide `COPY` stays slower.
- **Test.** None but the tester's script, since only speed differs.
