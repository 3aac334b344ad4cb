# Corrections and requests in the nodes' protocol left no audit row

- **Found by** a model, reading 0.5.0.
- **How it showed.** A higher version replaced a record, and the log had nothing. An administrator's own program could seal or edit likewise.
- **Cause.** Rows came only from statements and the catalog's commands.
- **Fix.** The node that takes a write counts it under `CORRECT` if it has replaced a record, or was interrupted and may have. An administrator's request is counted before it runs. See [the decision](../audit-before-the-change.md).
- **Cost.** A write that corrects waits for the node's unsaved audit rows, which are usually none.
- **Tests.** `test_a_correction_by_version_has_a_row`, Kafka's `test_the_highest_version_wins`, and `AuditNotesTest`.
