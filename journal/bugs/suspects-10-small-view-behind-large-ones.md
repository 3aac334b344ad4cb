# suspects-10: a small view's finals wait for large views

**Open.** A model tester found it on commit 6ac57f47. Beside twenty alarms over four million meters, a count waited 13 to 29 s. It has not been run on later code.

**Cause.** "Large" has several definitions. The sets stay in the lane of finals, but are merged in the background, and the lane waits for them.

**The fix to try.** One definition, and a lane that is free once its answer is absorbed.
