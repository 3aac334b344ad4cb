# A restatement saved a new column as NULL

**Found by** a model tester of the operator's tools.

**How it showed.** A late record had `volts` in the open column, and was restated after `ADD COLUMN volts`.

**Cause.** The rows were written as they were set aside.

**Fix.** See [the restated record](store-4-restated-record-lacks-column.md).

**Cost.** As there.

**Tests.** `test_a_late_record_is_shown_once_and_restated_with_its_fields_moved`.
