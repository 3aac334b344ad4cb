# A restatement that was refused for lack of disk did not say to try again

- **Found by** the fault run. The fix of [tools-39](tools-39-restatement-on-full-disks.md) brought it.
- **How it showed.** During `full_disk`, `CALL restate` gave `53100`, and 400 over HTTP. Promise 6 says that a fault's error says to try again. The run failed only when that fault met a restatement.
- **Cause.** The code was chosen for its name. The simulation had been given an excuse for it, which hid the mistake there.
- **Fix.** The call gives `57P03`, with the same message, and the excuse is gone. The clock still tells its caller `53100`, since `57P03` between nodes means to ask another replica.
- **Cost.** None.
- **Test.** `test_a_restatement_is_refused_until_there_is_room`, which now asks for that code and was seen to fail.
