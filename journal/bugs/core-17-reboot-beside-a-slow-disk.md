# With one slow disk, a reboot of another node left groups without a leader

- **Found by** a model tester of the core.
- **How it showed.** One node's syncs took 3.2 s and another rebooted. There were 22 elections, and none was won.
- **Cause.** The election needs all three votes. The slow one came after the other had expired, or after the candidate had given up. The slow node also sent its
  support for another trial along with its vote, and stood itself as soon as the vote was synced.
- **Fix.** A candidate keeps the votes that it has received for as long as the term has no leader. When one comes late, it asks those voters whether their votes still
  stand, which takes no sync, and counts only answers to that round under the lineage that voted. That is the same to the model as if the requests had been delayed until then, so its rule
  is unchanged. Asking a voter whose vote was never received would not be: an earlier process of the candidate may have won with it. A voter ignores trials while its vote is
  being synced, and waits 300 ms more before it stands.
- **Cost.** A number in two messages of protocol 4. The vote, the term's first entry and the striking out still each wait for the slow disk, so writes resume after three to six of its syncs.
- **What is left.** With syncs of 3.2 s and steady writes, four reboots on real processes each stopped writes and finals for 16 to 17 s. A follower's reboot takes one sync, and a leader's three, and each may first
  wait for one in flight. The rebooted disk [may be old](K40-reboot-while-a-replica-is-missing.md), so nothing can be committed until the slow one has stored something. No rule therefore keeps 5 s
  beside a disk whose syncs take that long. Striking out in the term's first entry would save one of the three, but changes the members before a commit in that term, which the model's rule forbids. It was not built.
- **Test.** PushingBack.ARebootedLeaderIsReplacedThoughAnotherDiskIsSlow, which failed without the fix, three tests in `clauses_test.cpp`, and
  test_writes_go_on_after_a_reboot_beside_a_slow_disk. That one had allowed 10 s, which is less than three such syncs, and allows 60 s.
  Reboots.ALeaderIsReplacedWithinAFewSyncsOfASlowDisk holds the three syncs in simulated time. An [orderly reboot](../witness-outside.md) needs none of them.
