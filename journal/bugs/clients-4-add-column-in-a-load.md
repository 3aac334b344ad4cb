# A column added during a load was read without the load's conventions

**Found by** a model tester of the clients.

**How it showed.** Under `--decimal comma`, `1.250` was saved as 1.25 once its field had become a column. The CSV field `[1,2]` became a string in a `jsonb` column.

**Cause.** Rows read under the old columns had their open column printed and read again as NDJSON, with only the zone, date order and epoch.

**Fix.** `MovedFields` reads the fields [by all of the load's conventions](store-4-restated-record-lacks-column.md). Each batch says whether it came from CSV, since one load may have files of both kinds.

**Cost.** None.

**Test.** `test_a_column_added_during_a_load_is_read_by_its_conventions` in `tests/ingest/test_parsing.py`.
