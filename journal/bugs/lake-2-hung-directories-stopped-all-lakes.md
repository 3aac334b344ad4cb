# Directories that hung stopped every lake on the node, and showed no error

- **Found by** a tester who had not written the lake, with named pipes in place of a mount that hangs.
- **How it showed.** Beside 40 such lakes, a healthy one stayed `starting`. None of the 41 had an error.
- **Cause.** All lakes shared 32 threads, and a directory's calls had no time limit. One lake could take them all too, since each new sender leaves its predecessor's calls behind. A write that hung also kept its room for a large file for ever.
- **Fix.** Each location has up to eight threads, and a call counts until it returns. A lake's call to a directory fails after a minute, or after waiting that long for a thread. A listing has no limit, since it may be long.
- **Cost.** With 100 busy lakes on three nodes, a node had up to 344 threads where it had 47, and peaked at 149 MiB where it took 106.
- **What remains.** A lake that hangs in the middle of large files keeps other lakes' large files waiting for that minute.
- **Test.** `test_directories_that_hang_hold_up_no_other_lake`, seen to fail, and `ADirectoryThatHangsFailsItsCallsAndKeepsOnlyItsOwnThreads`.
