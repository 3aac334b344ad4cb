# A node's pause made a live upload count as stalled

- **Found by** a tester of the fixes.
- **How it showed.** After a pause longer than `feed_timeout`, the feed's next request passed an upload that had never stopped sending, and 80 of its 100 rows were `late`.
- **Cause.** The fix of drivers-60 measured silence on the steady clock.
- **Fix.** It is measured in rounds of the feed's reports, each of which counts for a quarter of a second at most.
- **Test.** `APauseOfTheProcessIsNoSilenceOfARequest`. Its case was seen to fail on real processes.
