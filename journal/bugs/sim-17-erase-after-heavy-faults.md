# An `erase` has not succeeded a minute after heavy faults (open)

- **Found by** the simulation, in seeds 200353 and 203348, of the 4,000 from 200000 that ran on the code of the release.
- **How it shows.** Both have wild faults, moves and stacked roll-ups. In the first, a call waited its whole minute for a total to be saved, and then erased nothing and said so. In the second, no call returned in the minute after the healing.
- **Cause.** Unknown. It may be a remainder of sim-9 and sim-11, whose fix also made the simulation give every erasure only 60 s.
- **Fix.** None was tried.
- **Test.** Only those seeds, which CI does not run.
