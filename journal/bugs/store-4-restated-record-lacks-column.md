# A restated record had a new column NULL, and some resends were conflicts

**Found by** model testers of the storage and of the operator's tools.

**How it showed.** A late record's field became a column, and `CALL restate` saved it with that column NULL. A JSON `1e3` that was resent after it became a text
column was a conflict.

**Cause.** A restatement wrote the rows as they were set aside. The comparison of resends used the number as `jsonb` prints it.

**Fix.** `MovedFields` is the one piece of code for running loads, resends, restatements and the aside table, and reads a field by a `FieldReading`. Each write
to a table with an open column carries its load's, and a row set aside keeps it in the place of the raw text. Guessing instead would have saved `1.250` as 1.25
or 1250 at random. A row without one, from an older release, a restore or a relay, has a field moved only if all loads that could read it agree. A restatement's
writes name their epoch, so a column that is added meanwhile is filled too.

**Cost.** Some tens of bytes in each such write, and a new use of a stored column. Loads with conventions into such a table bypass relays.

**Tests.** `tests/ingest/test_moved_fields.py`.
