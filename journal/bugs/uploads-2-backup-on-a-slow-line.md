# On a slow line a backup fetched its data again, and failed

- **Found by** a model tester of the fixes to the clients.
- **How it showed.** At 3 Mbit/s, a backup of eight partitions ended by blaming a majority.
- **Cause.** A node dropped a reading 60 s after it had made a chunk, though the chunk was still on its way.
- **Fix.** That time starts when the reply has left. One function does this for backups and for watch. The first version, for watch, asked whether the link
  had moved since the last question, which is wrong once several ask.
- **Cost.** A reading pins its files for as long as its caller's link is busy.
- **Test.** RpcTest.ACallersTimeToAskForMoreStartsWhenItsReplyHasLeft, which came with the function. The tester's script failed before it.
