# Once all its copies were discarded, a group never elected, and `recover` said that none waited

- **Found by** a model tester of the fix of [core-67](core-67-other-side-takes-a-partition-back.md).
- **How it showed.** At the end of [apart-1](apart-1-recover-discards-every-copy.md), `recover` exited with 0 while the group had no leader.
- **Cause.** By the code, the discarded replicas kept their side's floor and the empty one had none, so they refused its election and it was not taken for waiting.
- **Fix.** None of its own. With apart-1's, `recover` no longer leaves that state.
- **Cost.** None.
- **Test.** apart-1's.
