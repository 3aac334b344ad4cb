# Steady readers of many small windows were evicted

- **Found by** a model tester of the fixes to the subscribers.
- **How it showed.** Seven of ten that read history at 1 MB a second were cut off.
- **Cause.** The fix of finals-1 let any small window pass the limit, and each subscriber could have 256 of them waiting. They filled the memory to where
  even readers are evicted.
- **Fix.** Over the limit, a subscriber's outbox is full once it holds a small window's worth.
- **Cost.** None.
- **Test.** Results.SlowSubscribersOfManySmallWindowsDoNotFillTheMemoryUntilTheyAreEvicted, which was seen to fail first.
