# A total whose records had expired was computed again after an erasure

- **Found by** the fault run. A model found the cause.
- **How it showed.** A restored `total_days` lacked its two oldest days, whose meters had been erased after the backup. With no restore, an erasure just after the records expired took a total from 3 to 2.
- **Cause.** Retention waits for the roll-ups that read records, but not for those on top. So a total could have lost its records and still lack a change. It was then computed again, from a source that an erasure had blanked meanwhile.
  In the failed run's backup, the total had saved restatement 13, and number 16 reloaded a dimension's row at the oldest record. By the code, a total could also seem to lack a change that it had long had, since the clock folds old restatements together. Three tries did not show that.
- **Fix.** [The clock marks such totals as settled](../settled-totals.md) once they have every change. Nothing outdates them after that, and an erasure or a backup waits for it.
- **Cost.** A time for each stacked roll-up in the clock's log and in a backup, from layout 7. Until an upgrade is finalized, the bug remains.
  An erasure or a backup that meets such a total waits for its savers. After a minute the erasure fails with nothing erased, and the backup goes on and says so.
- **Test.** The two `Stacks.ATotal…` in `src/cluster_sim/tests`, and `CutoffTest.AStackedRollupIsSettledOnceItHasSavedWhatCameBeforeTheCutoff`.
