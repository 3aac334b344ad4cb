# A subscriber whose node was cut off kept a final that had been restated

- **Found by** a model tester of the core.
- **How it showed.** The window was restated and expired during the cut. The subscriber went on with later finals, and got no error.
- **Cause.** A subscription that began before a restatement was taken to have had all of it that could be had.
- **Fix.** A subscription remembers how far retention had come when it last had every restatement. If a later one changed a window that has gone since, it
  fails with 72000. So that a sound subscriber is not failed for a window at the very edge, retention waits 20 s for windows that were just restated.
- **Cost.** Those records stay 20 s longer. If retention takes its step in the second before a restatement of that very window ends, connected subscribers
  get 72000.
- **Test.** Deliveries.SoIsOneWhoseNodeWasCutOffMeanwhile, which was seen to fail first; ARestatementOfAWindowThatWasCutBeforeEndsNoSubscription; and
  TimekeeperTest.SubscribersGetTimeForWindowsThatAreRestatedAsTheyAreAboutToExpire.
