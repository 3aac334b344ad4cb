# An erasure that cuts a stacked window could take minutes

- **Found by** the simulation, in one of 3,600 seeds.
- **How it showed.** After 90 s of faults, `erase` with a `before` in an expired window of three stacked roll-ups returned only after 132 s. Its result was right.
- **Cause.** The call waits until each saver has saved its restatement, and each waits for the one under it. Each also waited for [its turn](sim-11-erasure-that-never-ends.md), and a saver rests three times as long as it works.
- **Fix.** The call's requests say that it is urgent, and the savers of that node then do not rest. That covers the batches that are in its way. It lapses 5 s after the last request.
  `VACUUM` keeps the rests, since it also runs by itself in the background.
- **Cost.** While such a call waits, up to two savers of a node work all the time, at the priority of scans. The request has one more byte in layout 7. The call still takes as long as its savers have work.
- **Test.** `Savers.TheyDoNotRestWhileAnErasureWaitsForThem`. The simulation now gives such a call one minute, as it does any other erasure, and not ten.
