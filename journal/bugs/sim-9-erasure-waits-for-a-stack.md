# An erasure that cuts a stacked window can take minutes (open)

- **Found by** the simulation, in one of 3,600 seeds.
- **How it showed.** After 90 s of faults, `erase` with a `before` in an expired window of three stacked roll-ups returned only after 132 s. Its result was right.
- **Cause,** from reading. The call waits until each saver has saved its restatement, and each waits for the one under it. They were probably behind, and a saver rests three times as long as it works.
- **What is left to try.** A saver that a statement waits for could go without its rests.
- **Test.** None yet. The simulation gives such a call ten minutes, and any other erasure one.
