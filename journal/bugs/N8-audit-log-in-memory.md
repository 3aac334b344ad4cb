# A query held the whole audit log in memory

**Found by** a model, reading 0.5.0.

**How it showed.** The journal listed it as left to do.

**Cause.** The rows were gathered and sorted before the query saw them.

**Fix.** They are given a segment at a time, so any sort is within the budget and can spill.

**Cost.** Rows have no order without `ORDER BY`.

**Test.** `AuditLogTest.EditsPushOutOnlyOlderEdits`.
