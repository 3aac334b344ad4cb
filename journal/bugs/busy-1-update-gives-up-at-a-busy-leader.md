# An `UPDATE` stopped half done because its nodes were busy

- **Found by** CI, on a machine about half as fast as ours.
- **How it showed.** One of 100 `UPDATE`s at once got `40003` without any fault. With three nodes on half a core, 15 did.
- **Cause.** A busy leader keeps a request in its queue for up to 20 s. The sender gave up after 8 s, the time for a partition without a majority, and could not know whether the edit had been made.
- **Fix.** An edit waits for its answer for 30 s. If a leader has kept it for 2 s or more, its patience begins anew, for up to two minutes, which is within the time that its [identity](../edit-identities.md) is remembered.
  A leader without a majority steps down, a paused one is silent, and one with a full disk answers in a second, so those end as before, unless [only the followers' disks are full](busy-2-update-waits-for-two-full-disks.md). The last used to leave the final try in doubt, and no longer does.
- **Not chosen.** Two minutes for any statement that has changed a record would make a lost majority take that long to report. A mark for "busy" in the reply would not work until an upgrade is finalized, nor cover a link that breaks after a long wait.
- **Cost.** A cancel waits for the edits that were sent, so on an overloaded cluster it can take longer. A leader that goes on leading but never answers is given up after 30 s instead of 8.
- **Test.** `EditTest` in `feed/tests/edit_test.cpp`, and `test_many_updates_at_once` on half a core, both seen to fail.
