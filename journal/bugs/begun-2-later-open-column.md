# A late record's `jsonb` value was taken apart once that column had become the open one

- **Found by** a model tester of the fix of [tools-50](tools-50-restated-after-a-restore.md), which made a backup do so too.
- **How it showed.** `CALL restate` moved a member of the value into a column that had been sent as NULL.
- **Cause.** A record with no open fields was stored like one of an earlier release, of which nothing is known. Nor did any say which column was open.
- **Fix.** The first has an empty text in place of NULL, and the others name their open column. Those that an earlier release set aside still cannot be told.
- **Cost.** Five bytes before Base64 for each record with open fields that is set aside, in layout 5.
- **Test.** `test_a_late_record_is_not_taken_apart_by_a_later_open_column`, whose two cases were seen to fail.
