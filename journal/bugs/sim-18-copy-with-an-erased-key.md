# A restored copy has an erased key's bytes after `VACUUM` (open)

- **Found by** the simulation, in seed 201887, of the 4,000 from 200000 that ran on the code of the release.
- **How it shows.** An erasure returned while a backup was being made. That backup was restored under another name amid faults, and the restore said that erasures must be repeated, since the cluster could not tell of them all. After a `VACUUM` of all tables, the copy's files had the key.
- **Cause.** Not established. The check may be wrong to ask that of a restore which gave this warning.
- **Fix.** None was tried.
- **Test.** Only that seed, which CI does not run.
