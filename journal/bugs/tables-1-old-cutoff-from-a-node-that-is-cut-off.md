# A node that was cut off showed an old watermark and cutoff

- **Found by** the fault run. A model found the cause.
- **How it showed.** `retained_from` in `millrace.tables` had a time, and seconds later it was NULL beside a watermark. The run's model took that to mean that nothing had expired. One node was cut off just then, though the history does not say which node answered.
- **Cause.** If the table's clock did not answer, the view showed what the node had last heard, with no sign of that.
- **Fix.** Both times are NULL then, and `retention_held_by` says that the clock does not answer.
- **Cost.** The view no longer shows where the watermark stood before an outage.
- **Test.** `Distribution.ANodeThatIsCutOffShowsNoOldWatermarkOrCutoff`, seen to fail.
