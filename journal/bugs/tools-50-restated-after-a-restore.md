# After a restore, `CALL restate` left an added column NULL

- **Found by** a model tester of the operator's tools.
- **How it showed.** A late record had a field in the open column, which then got a column. Restated after a backup and a restore, it kept the field there, and the column was NULL.
- **Cause.** A record that is set aside is stored with how it was read and how many columns there were. A backup has neither, so the restored record seemed to have been sent with all columns.
- **Fix.** The backup moves the fields, while that is still known. Moving them at the restore would mend earlier releases' backups too, but would have to guess at a load's conventions.
- **Cost.** The restored `<table>_aside` shows such a field in its column. If the column is added after the restore, a value that conventions could change stays in the open column.
- **Test.** `test_a_late_record_keeps_its_meaning_through_a_restore`, whose first case was seen to fail.
