# After ADD COLUMN, a record showed twice among those set aside

**Found by** a model tester who checked a record of requests against the promises.

**How it showed.** A late record was sent before and after one of its fields became a column, and was counted twice.

**Cause.** The digest is of the stored columns, which differ.

**Fix.** The reader of the aside table works the digest out again for rows whose fields [would move](store-4-restated-record-lacks-column.md).

**Cost.** Reading the aside table parses the open column of rows that are older than a column.

**Tests.** `test_a_late_record_is_shown_once_and_restated_with_its_fields_moved`.
