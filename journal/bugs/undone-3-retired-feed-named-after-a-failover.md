# Whole finals named a Kafka feed that returned after a failover of the clock

- **Found by** a model tester of the fix of [last-4](last-4-second-close-erased-a-mark.md), which brought it. No release has it.
- **How it showed.** A subscription was dropped, the clock's leader restarted, and the subscription made again. Five whole finals of six named its feed.
- **Cause.** Only the leader's memory said that the feed had been retired.
- **Fix.** The clock's record says so.
- **Cost.** A byte for each feed, in layout 5.
- **Test.** `RetiringFeedsReleasesNoTimeThatOneHadNotReached` now has a failover, and the tester's script passes.
