# A subscriber kept a change that the saved window never got

- **Found by** a model, reading its own fix of rollups-3.
- **How it showed.** A dimension changed all the time while records expired. A subscriber's copy ended with changes that reads of the same windows lacked.
- **Cause.** Subscribers get a changed window from its records at once. The cutoff does not wait for a change that comes while records are already waiting, so the window then went back to how it was saved, with no restatement.
- **Fix.** When the cutoff passes times with an unsaved change, the clock names them in `cut_windows` under the next restatement. Subscribers of joining roll-ups, and of views on those, get the windows again. It is in the log, so that holds for a cursor that resumes too.
- **Cost.** One more restatement for such a step of retention. It needs layout 7.
- **Test.** test_a_subscriber_gives_up_the_changes_that_expired_unsaved, and CutoffTest.ARestatementNamesTheWindowsThatExpiredWithoutAChange.
  The first depends on when the savers take their turns: without the fix it failed in 2 of 9 runs. The second checks the clock's part exactly.
