# An upgrade behind PgBouncer stored local times as UTC

- **Found by** a model, testing the fixes for 0.5.1.
- **How it showed.** Noon in a Berlin table was 10:00Z before a node's upgrade and 12:00Z after it. The way back did the same.
- **Cause.** The name reported for no zone had changed, and the pooler set the one that it knew, which stated a zone.
- **Fix.** The name changes only once the upgrade is finalized, and PgBouncer's request for `UTC` places no local time. See [a table's zone](../table-zone.md#poolers).
- **Cost.** Local times are refused from finalizing until PgBouncer is restarted, and for its clients that connect with `UTC`.
- **Test.** `tests/ingest/test_pooled_zones.py`, seen to fail without the fix.
