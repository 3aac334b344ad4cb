# Changed rows of a busy table could wait 10 s or more for their merger

- **Found by** reading the code, after two runs of `bench hub` had heard changed rows after about 10 s at p99.
- **Cause.** A set fixed its rest when it asked for a restatement, and nothing shortened it later. That went wrong in two ways:
  - A round that failed, as when a leader has moved, earned the full rest of [hurried restatements](../restating-and-reading-less.md#the-pace-of-restatements). So each failure cost 5 s, where it had cost 200 ms, and a dozen in a row would have broken the promise of 60 s if no seal had come.
  - A set whose changes nobody wanted rests for 12 s. It kept that rest when a subscriber came, or came back to a new merger. This is older than that pace.
- **Fix.** A round that brings the set no update ends the first rest, and a new wish for changes ends the second (`window/merging/pull_planner.cpp`).
- **Tests.** `ARoundForAnErasureThatFailsIsRepeatedBeforeTheNextRoundTime` and `ABusySetRestsNoLongerOnceASubscriberWantsItsChanges`.
- **Not shown.** We could not make the benchmark repeat its 10 s, so we do not know that either was its cause. Three runs without the fix, of 1.2M and 3M meters, took 3.9, 4.5 and 5.0 s at p99.
  The benchmark also times a probe from when it was due, so a stall of writes counts too.
- **A wrong guess.** We first thought that the clock's 5 s and the merger's add up, and let a restatement that came 2.5 s after the last skip the rest. With an erasure every 4.5 s, p99 was 5.0 s with that and without.
  A pull takes in all changes, even those that no restatement has yet, so only the time between two pulls counts.
