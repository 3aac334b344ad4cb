# A group that had accepted a loss could stall for good

- **Found by** the simulation, and a model tester of the operator's tools showed it on real processes.
- **How it showed.** The leader restarted while its only other voter awaited a snapshot, and the partition never resumed.
- **Cause.** A restarted machine stores nothing until it is back where it was, and a follower without a state counts toward no commit. The way out, to commit what
  the machine has seen, was switched off after a loss, when that may be of another history.
- **Fix.** After a loss the leader takes that way once a quorum's logs have its first entry, with or without a state. By Raft's own rule every later leader then has
  all before it.
- **Cost.** None.
- **Test.** Losses.ALeaderThatRestartsGivesItsSnapshotToTheOnlyOtherVoter.
