# A restatement that took 2 s to find a window never reached its subscriber

- **Found by** a model tester of the fixes to the subscribers.
- **How it showed.** A subscriber of an alarm got 38 finals in 40 s, and none of 1,200 restated windows.
- **Cause.** The fix of [core-34](core-34-restatements-hold-up-finals.md) cancelled the sending of a restatement whenever finals were due. It began again from the last window
  that it had sent, so it never got through a long stretch without any.
- **Fix.** It is no longer cancelled. It runs beside the finals, and the two only take turns to post a window.
- **Cost.** None.
- **Test.** `Restatements.OneThatTakesLongToFindItsFirstWindowArrivesBesideLiveFinals`, which fails without the fix.
