# Slow subscribers stopped the finals of prompt ones

- **Found by** a model tester of the fixes to the views.
- **How it showed.** Eight subscribers read 8 MB finals at 100 kB a second. Prompt subscribers of another table got no final of a view without panes, and
  none after a restatement, for two minutes.
- **Cause.** The fix of drivers-28 let slow readers keep the subscribers' memory full, and nobody got a turn to read history while it was.
- **Fix.** A turn is now refused only at twice the limit. A subscriber that then finds its window large, and not held already, drops it and waits in a second
  queue for room.
  That queue lets one through at a time: with two, a test failed in CI, and a trace of the charge showed it within 5 MiB of twice the limit.
- **Cost.** Such a window is read twice. **Left:** a prompt subscriber of large windows of history still waits its turn among the slow ones, since the memory
  is theirs or its.
- **Test.** Results.SubscribersThatReadSlowlyStayAndHoldUpNoSmallHistory, which was seen to fail first.
