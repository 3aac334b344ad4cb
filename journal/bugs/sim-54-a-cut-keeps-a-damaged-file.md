# A pinned cut kept a damaged file for a minute

- **Found by** the simulation, in seed 391, just after cuts were first pinned.
- **How it showed.** "Waited in vain for damage to be repaired." The replica had been rebuilt from a peer at once, but its damaged file was still on the disk 60 s later.
- **Cause.** A leader keeps a cut's snapshots until every shard has passed it, for up to a minute. It dropped one with a damaged file only once a pull had failed on it.
- **Fix.** It drops every cut that keeps a file which has failed a check.
- **Test.** That seed takes the same steps, and passes. There is no scripted test.
