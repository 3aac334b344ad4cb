# A restore hung, since only a learner had its image

- **Found by** the simulation, in seed 110625 at 713315ae.
- **How it showed.** A partition was being moved and changed its leader during its restore. A minute after the faults its three voters still awaited a snapshot. The command would have failed after five minutes.
- **Cause.** The restore gives the image to one replica of the placement, and the others fetch it. That one was a learner, and a replica asked only voters for a snapshot.
  Nor could the learner become a voter, since voters that await a snapshot cannot commit their new leader's first entry.
- **Fix.** Once every voter has failed it, a replica asks the learners too. What a learner has applied is committed, as a voter's is. That also covers voters that are all damaged during a move.
- **Cost.** None.
- **Test.** `Replication.VotersThatAllAwaitASnapshotTakeALearners`. Its first form passed without the fix, since the same leader promoted the learner.
