# With one disk full, a reboot of another node stopped the group

- **Found by** a model tester of the core.
- **How it showed.** All three nodes were up, and nothing was written, read or made final until the full disk had room.
- **Cause.** Recognising the rebooted node takes commits by all three voters, and the full one had no room for the entries that it had missed before those.
- **Fix.** After 3 s, and once all the other voters have everything, the leader restarts the full follower's log at the commit index. It then takes the changes of
  members as a replica that awaits a snapshot, which counts among all the voters. The rule for quorums is as it was.
- **Cost.** Writes wait those 3 s, and the full node fetches a snapshot once it has room.
- **Test.** PushingBack.ARebootedReplicaIsRecognisedThoughAnotherIsFull, and test_writes_go_on_after_a_reboot_beside_a_full_disk.
