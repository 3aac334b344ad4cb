# Two cut links stopped all finals

- **Found by** a model tester of the core.
- **How it showed.** A partition's leader, which was also a replica of the clock, lost its links to the clock's two other replicas. Writes went on, and no final came. So it was
  when a merger reached only one replica of a group, and that one had lost its leader.
- **Cause.** The fix of record-1 sought a detour only if all of a group's replicas were suspected. A node never suspects itself, and a replica that answers may know no leader.
- **Fix.** The router seeks detours whenever it has no other replica to turn to, and then turns to one that has a detour.
- **Cost.** While two of a group's nodes are down, each node that wants it makes up to 10 small calls a second.
- **Test.** `Faults.FinalsGetAroundACutBetweenAReplicaOfTheClockAndItsPeers`, which failed before.
