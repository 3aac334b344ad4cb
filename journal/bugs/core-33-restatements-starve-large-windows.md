# Restatements of another period kept a large window from being saved or read

- **Found by** a model tester of the core.
- **How it showed.** A job restated a day of 2020 every 5 s. A roll-up's window that took 8 s to compute was never saved, and its reads failed with `57P03`.
- **Cause.** A recomputation began again whenever a restatement of any period had been issued and done since its start.
- **Fix.** One that meets a restatement takes its answer anyway, and then asks the clock whether any has touched its period. That serves roll-ups, queries and subscribers alike.
- **Cost.** It then reads the clock once for each scan.
- **Test.** `Restatements.ThoseOfOtherPeriodsDoNotKeepALargeWindowFromBeingRecomputed`, which was seen to fail first.
