# `millrace.views` reported windows as final while they lacked partitions

- **Found by** a model tester of the views.
- **How it showed.** `final_through` of a view without panes covered three windows that a read showed as `incomplete`.
- **Cause.** For such views, and suspended sets, it came from the watermark alone.
- **Fix.** The merger asks every partition whether it has logged the seal, and reports only that far.
- **Cost.** A survey for each window that closes, at most twice a second, while a table has such a view.
- **Test.** `Deliveries.AViewWithoutPanesIsNotReportedFinalWhileAPartitionHasNoMajority`.
